// triage scores a photo for water and for blur, and reports its position,
// so that a crew can decide which photos to look at first.
//
// The input is a JPEG file and the output is one JSON object. Program and photo
// share one size limit, and Go's runtime alone would take a fifth of it.
#include "blur.h"
#include "encoder.h"
#include "exif.h"
#include "water.h"

static void print_member(const char *prefix, double value, int decimal_count) {
  print_text(STDOUT, prefix);
  print_number(STDOUT, value, decimal_count);
}

static void print_position(const struct position *position) {
  if (position->is_known) {
    print_member(",\"position\":{\"latitude\":", position->latitude, 7);
    print_member(",\"longitude\":", position->longitude, 7);
    if (position->has_altitude) print_member(",\"altitude_m\":", position->altitude, 7);
    print_text(STDOUT, "}");
  } else {
    print_text(STDOUT, ",\"position\":null");
  }
  if (position->warning != NULL) {
    print_text(STDOUT, ",\"warning\":\"");
    print_text(STDOUT, position->warning);
    print_text(STDOUT, "\"");
  }
}

void _start(void) {
  struct photo *photo = decode_photo();
  print_member("{\"width\":", photo->width, 0);
  print_member(",\"height\":", photo->height, 0);
  struct image thumbnail = make_thumbnail(photo);
  double blur = score_blur(photo);
  // The network takes smooth areas for water, so it would rank a blurred dry field first. The rounding is that of the output.
  bool is_blurred = blur + 0.0005 >= BLUR_THRESHOLD, is_in_colour = has_colour(&thumbnail);
  if (is_blurred || !is_in_colour) print_text(STDOUT, ",\"water_fraction\":null");
  if (is_in_colour) print_member(is_blurred ? ",\"unreliable_water_fraction\":" : ",\"water_fraction\":", estimate_water_fraction(&thumbnail), 3);
  print_member(",\"blur\":", blur, 3);
  print_position(read_position(photo));
  print_text(STDOUT, ",\"note\":\"water_fraction and blur are heuristic estimates from 0 to 1\",\"thumbnail\":\"");
  print_jpeg_as_base64(&thumbnail);
  print_text(STDOUT, "\"}\n");
}
