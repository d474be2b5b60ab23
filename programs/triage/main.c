// triage scores a photo for water and for blur, and reports its EXIF position,
// so that a crew can decide which photos to look at first.
//
// The input is a JPEG file and the output is one JSON object. Program and photo
// share one size limit, and Go's runtime alone would take a fifth of it.
#include "exif.h"
#include "water.h"

// The share of fine detail from which the blur score is 0.
static const double SHARP_DETAIL_RATIO = 0.4;

// score_blur compares fine with coarse luma detail. It takes the worse direction,
// because motion blurs only one. A photo with no detail counts as blurred.
static double score_blur(const struct photo *photo) {
  double energy_ratio = 1;
  for (int direction = 0; direction < 2; direction++) {
    double fine_energy = 0, total_energy = 0;
    for (int index = 0; index < 64; index++) {
      int frequency = direction == 0 ? index % 8 : index / 8;
      if (frequency >= 1) total_energy += photo->luma_energies[index];
      // A plain gradient, which survives any blur, has only odd frequencies.
      if (frequency >= 2 && frequency % 2 == 0) fine_energy += photo->luma_energies[index];
    }
    energy_ratio = MIN(energy_ratio, fine_energy / MAX(1, total_energy));
  }
  return MAX(0, 1 - __builtin_sqrt(energy_ratio) / SHARP_DETAIL_RATIO);
}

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
  if (has_colour(&thumbnail)) {
    print_member(",\"water_fraction\":", estimate_water_fraction(&thumbnail), 3);
  } else {
    print_text(STDOUT, ",\"water_fraction\":null");
  }
  print_member(",\"blur\":", score_blur(photo), 3);
  print_position(read_position(photo));
  print_text(STDOUT, ",\"note\":\"water_fraction and blur are heuristic estimates from 0 to 1\"}\n");
}
