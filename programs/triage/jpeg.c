// Parses the segments of a JPEG file.
#include "decoder.h"

enum {
  MAX_PIXEL_COUNT = 110000000,
  // Up to this many blocks, which is 1.3 to 2.5 megapixels, all coefficients are kept. A larger
  // photo has at least one block mean for each pixel of its thumbnail.
  MAX_DETAILED_BLOCK_COUNT = 60000,
  // The block means and nonzero_masks share this many bytes, which hold all masks of 48 megapixels.
  MAX_BLOCK_MEMORY_SIZE = 11000000,
};

static const char COLOUR_SPACE_ERROR[] = "the JPEG file is RGB or CMYK, not YCbCr or greyscale; save it again as an ordinary JPEG";

static const char XMP_SIGNATURE[] = "http://ns.adobe.com/xap/1.0/";

uint8_t natural_order[64];

static void initialize_natural_order(void) {
  for (int diagonal = 0, index = 0; diagonal < 15; diagonal++) {
    for (int step = 0; step <= diagonal; step++) {
      int vertical = diagonal % 2 == 0 ? diagonal - step : step, horizontal = diagonal - vertical;
      if (vertical < 8 && horizontal < 8) natural_order[index++] = 8 * vertical + horizontal;
    }
  }
}

static int read_big_endian(const uint8_t *data) { return data[0] << 8 | data[1]; }

static void check_signature(void) {
  static const struct {
    int offset;
    const char *signature, *message;
  } formats[] = {
#define FORMAT(offset, signature, name) {offset, signature, "the input is not a JPEG file but " name "; convert it to JPEG"}
      FORMAT(0, "\x89PNG", "PNG"), FORMAT(0, "GIF8", "GIF"), FORMAT(8, "WEBP", "WebP"),
      FORMAT(4, "ftyp", "HEIC, AVIF or video"), FORMAT(0, "II*", "TIFF or raw"), FORMAT(0, "MM", "TIFF or raw"),
  };
  fill_input(12);
  int size = input.end - input.next;
  if (size == 0) exit_with_error("the input is not a JPEG file: it is empty");
  if (has_prefix(input.next, size, "\xff\xd8")) return;
  for (int index = 0; index < COUNT_OF(formats); index++) {
    int offset = formats[index].offset;
    if (has_prefix(input.next + offset, size - offset, formats[index].signature)) exit_with_error(formats[index].message);
  }
  exit_with_error("the input is not a JPEG file: it does not start with the bytes FF D8");
}

uint8_t find_marker(void) {
  for (uint8_t previous = 0;;) {
    if (input.next == input.end && !fill_input(1)) exit_as_truncated();
    uint8_t current = *input.next++;
    if (previous == 0xff && current != 0 && current != 0xff) return current;
    previous = current;
  }
}

static void allocate_coefficients(struct photo *photo, bool is_progressive) {
  int block_count = 0;
  for (struct component *component = photo->components; component < photo->components + photo->component_count; component++) {
    component->blocks_per_row = divide_rounding_up(photo->width, 8 * photo->max_horizontal_sampling) * component->horizontal_sampling;
    component->block_count =
        component->blocks_per_row * divide_rounding_up(photo->height, 8 * photo->max_vertical_sampling) * component->vertical_sampling;
    block_count += component->block_count;
  }
  photo->coefficient_count = block_count <= MAX_DETAILED_BLOCK_COUNT ? 64 : 1;
  for (struct component *component = photo->components; component < photo->components + photo->component_count; component++) {
    component->coefficients = allocate_zeroed(component->block_count * photo->coefficient_count * sizeof(int16_t));
  }
  if (is_progressive && photo->coefficient_count == 1) {
    int free_size = MAX_BLOCK_MEMORY_SIZE - block_count * (int)sizeof(int16_t);
    photo->mask_count = MIN(photo->components->block_count, MAX(0, free_size) / (int)sizeof(uint64_t));
    photo->nonzero_masks = allocate_zeroed(photo->mask_count * sizeof(uint64_t));
  }
}

static bool read_frame(struct photo *photo, bool is_progressive, const uint8_t *segment, int size) {
  if (photo->component_count > 0 || size < 6 || size != 6 + 3 * segment[5]) return false;
  photo->height = read_big_endian(segment + 1);
  photo->width = read_big_endian(segment + 3);
  photo->component_count = segment[5];
  int64_t pixel_count = (int64_t)photo->width * photo->height;
  if (segment[0] != 8) exit_with_error("the JPEG file has % bits per sample; expected 8", segment[0]);
  if (photo->component_count != 1 && (photo->component_count != 3 || segment[6] == 'R')) exit_with_error(COLOUR_SPACE_ERROR);
  if (pixel_count == 0 || pixel_count > MAX_PIXEL_COUNT) {
    exit_with_error("the photo has %x% pixels; expected 1 to %", photo->width, photo->height, MAX_PIXEL_COUNT);
  }
  for (int index = 0; index < photo->component_count; index++) {
    const uint8_t *fields = segment + 6 + 3 * index;
    struct component *component = &photo->components[index];
    int horizontal = fields[1] >> 4, vertical = fields[1] & 15;
    if (MIN(horizontal, vertical) < 1 || MAX(horizontal, vertical) > 4 || fields[2] > 3) return false;
    component->id = fields[0];
    component->horizontal_sampling = horizontal;
    component->vertical_sampling = vertical;
    component->quantization_index = fields[2];
    photo->max_horizontal_sampling = MAX(photo->max_horizontal_sampling, horizontal);
    photo->max_vertical_sampling = MAX(photo->max_vertical_sampling, vertical);
  }
  allocate_coefficients(photo, is_progressive);
  return true;
}

static bool read_quantization_tables(struct decoder *decoder, const uint8_t *segment, int size) {
  for (const uint8_t *end = segment + size; segment < end;) {
    int entry_size = (*segment >> 4) + 1, table_index = *segment & 15;
    segment++;
    if (entry_size > 2 || table_index > 3 || end - segment < 64 * entry_size) return false;
    for (int index = 0; index < 64; index++, segment += entry_size) {
      decoder->quantization_tables[table_index][index] = entry_size == 2 ? read_big_endian(segment) : *segment;
    }
  }
  return true;
}

static bool read_huffman_tables(struct decoder *decoder, const uint8_t *segment, int size) {
  for (const uint8_t *end = segment + size; segment < end;) {
    int table_class = *segment >> 4, table_index = *segment & 15;
    segment++;
    if (table_class > 1 || table_index > 3) return false;
    int table_size = parse_huffman_table((table_class == 0 ? decoder->dc_tables : decoder->ac_tables) + table_index, segment, end - segment);
    if (table_size == 0) return false;
    segment += table_size;
  }
  return true;
}

// copy_metadata keeps the first segment that starts with signature. Its header has header_size bytes.
static void copy_metadata(struct metadata *metadata, const char *signature, int header_size, const uint8_t *segment, int size) {
  if (metadata->data != NULL || size < header_size || !has_prefix(segment, size, signature)) return;
  *metadata = (struct metadata){allocate_zeroed(size), size - header_size};
  for (int index = 0; index < metadata->size; index++) metadata->data[index] = segment[header_size + index];
}

// handle_segment returns false if segment is malformed.
static bool handle_segment(struct decoder *decoder, uint8_t marker, const uint8_t *segment, int size) {
  switch (marker) {
    case MARKER_BASELINE ... MARKER_PROGRESSIVE:
      decoder->is_progressive = marker == MARKER_PROGRESSIVE;
      return read_frame(&decoder->photo, decoder->is_progressive, segment, size);
    case MARKER_PROGRESSIVE + 1:
    case MARKER_HUFFMAN + 1 ... MARKER_LAST_FRAME:
      exit_with_error("the JPEG file uses lossless, hierarchical or arithmetic coding; save it again as an ordinary JPEG");
    case MARKER_HUFFMAN:
      return read_huffman_tables(decoder, segment, size);
    case MARKER_QUANTIZATION:
      return read_quantization_tables(decoder, segment, size);
    case MARKER_RESTART_INTERVAL:
      if (size != 2) return false;
      decoder->restart_interval = read_big_endian(segment);
      return true;
    case MARKER_START_OF_SCAN:
      return read_scan(decoder, segment, size);
    case MARKER_EXIF:
      copy_metadata(&decoder->photo.exif, "Exif", 6, segment, size);
      copy_metadata(&decoder->photo.xmp, XMP_SIGNATURE, sizeof XMP_SIGNATURE, segment, size);
      return true;
    case MARKER_ADOBE:
      if (size >= 12 && has_prefix(segment, size, "Adobe")) decoder->is_untransformed = segment[11] == 0;
      return true;
    default:
      return true;
  }
}

static void read_segment(struct decoder *decoder, uint8_t marker) {
  if (!fill_input(2)) exit_as_truncated();
  int size = MAX(2, read_big_endian(input.next));
  if (!fill_input(size)) exit_as_truncated();
  const uint8_t *segment = input.next + 2;
  input.next += size;
  if (handle_segment(decoder, marker, segment, size - 2)) return;
  static char message[] = "the JPEG file has a malformed segment with marker 0x00";
  static const char hex_digits[] = "0123456789abcdef";
  message[sizeof message - 3] = hex_digits[marker >> 4];
  message[sizeof message - 2] = hex_digits[marker & 15];
  exit_with_error(message);
}

// compute_luma_energies requires all coefficients. Without them, the scans have added the energies.
static void compute_luma_energies(struct photo *photo) {
  const struct component *luma = photo->components;
  for (int block = 0; block < luma->block_count; block++) {
    double *energies = photo->luma_energies[find_tile(photo, block, luma->block_count)];
    for (int index = 1; index < 64; index++) {
      double value = luma->coefficients[64 * block + index];
      energies[index] += value * value;
    }
  }
}

struct photo *decode_photo(void) {
  static struct decoder decoder;
  initialize_natural_order();
  check_signature();
  for (uint8_t marker; (marker = find_marker()) != MARKER_END_OF_IMAGE;) {
    bool has_segment = marker < MARKER_FIRST_RESTART || marker > MARKER_START_OF_IMAGE;
    if (has_segment) read_segment(&decoder, marker);
  }
  struct photo *photo = &decoder.photo;
  if (photo->component_count == 0) exit_with_error("the JPEG file has no image");
  if (photo->component_count == 3 && decoder.is_untransformed) exit_with_error(COLOUR_SPACE_ERROR);
  for (int index = 0; index < photo->component_count; index++) {
    if (!photo->components[index].has_dc_scan) exit_with_error("the JPEG file has no scan of component %", photo->components[index].id);
  }
  if (photo->coefficient_count == 64) compute_luma_energies(photo);
  return photo;
}
