#include "exif.h"

// Each GPS coordinate follows its reference: N, S, E, W, or 1 or 3 for a negative altitude.
enum {
  TAG_ORIENTATION = 0x112,
  TAG_GPS_DIRECTORY = 0x8825,
  TAG_LATITUDE_REFERENCE = 1,
  TAG_LONGITUDE_REFERENCE = 3,
  TAG_ALTITUDE_REFERENCE = 5,
  TAG_STATUS = 9,
};

// The layout of a directory entry.
enum { ENTRY_COUNT_OFFSET = 4, ENTRY_VALUE_OFFSET = 8, ENTRY_SIZE = 12 };

static uint32_t read_integer(const struct photo *photo, const uint8_t *data, int size) {
  uint32_t value = 0;
  for (int index = 0; index < size; index++) value = value << 8 | data[photo->exif[0] == 'M' ? index : size - 1 - index];
  return value;
}

// resolve_offset returns the size bytes at the offset that encoded_offset holds, or NULL.
static const uint8_t *resolve_offset(const struct photo *photo, const uint8_t *encoded_offset, int size) {
  int64_t offset = read_integer(photo, encoded_offset, 4);
  return offset + size <= photo->exif_size ? photo->exif + offset : NULL;
}

// find_directory returns NULL unless the whole directory is in the segment.
static const uint8_t *find_directory(const struct photo *photo, const uint8_t *encoded_offset) {
  const uint8_t *directory = resolve_offset(photo, encoded_offset, 2);
  return directory == NULL ? NULL : resolve_offset(photo, encoded_offset, 2 + ENTRY_SIZE * read_integer(photo, directory, 2));
}

static const uint8_t *find_root_directory(const struct photo *photo) { return photo->exif_size < 8 ? NULL : find_directory(photo, photo->exif + 4); }

// find_entry returns NULL if directory is NULL or lacks tag.
static const uint8_t *find_entry(const struct photo *photo, const uint8_t *directory, uint32_t tag) {
  for (uint32_t index = 0; directory != NULL && index < read_integer(photo, directory, 2); index++) {
    const uint8_t *entry = directory + 2 + ENTRY_SIZE * index;
    if (read_integer(photo, entry, 2) == tag) return entry;
  }
  return NULL;
}

// read_value returns the integer of size bytes that tag holds, or 0.
static uint32_t read_value(const struct photo *photo, const uint8_t *directory, int tag, int size) {
  const uint8_t *entry = find_entry(photo, directory, tag);
  return entry == NULL ? 0 : read_integer(photo, entry + ENTRY_VALUE_OFFSET, size);
}

// read_sexagesimal sums the count rationals of tag, each in 60ths of the one before. It returns -1 unless all are finite.
static double read_sexagesimal(const struct photo *photo, const uint8_t *directory, int tag, uint32_t count) {
  const uint8_t *entry = find_entry(photo, directory, tag);
  if (entry == NULL || read_integer(photo, entry + ENTRY_COUNT_OFFSET, 4) != count) return -1;
  const uint8_t *data = resolve_offset(photo, entry + ENTRY_VALUE_OFFSET, 8 * count);
  if (data == NULL) return -1;
  double sum = 0;
  for (double divisor = 1; count > 0; count--, data += 8, divisor *= 60) {
    double denominator = read_integer(photo, data + 4, 4);
    if (denominator == 0) return -1;
    sum += read_integer(photo, data, 4) / denominator / divisor;
  }
  return sum;
}

// read_coordinate returns false if the coordinate is missing, exceeds limit or has neither of the two hemispheres.
static bool read_coordinate(const struct photo *photo, const uint8_t *gps, int reference_tag, const char *hemispheres, double limit, double *degrees) {
  double magnitude = read_sexagesimal(photo, gps, reference_tag + 1, 3);
  char hemisphere = read_value(photo, gps, reference_tag, 1);
  *degrees = hemisphere == hemispheres[0] ? magnitude : -magnitude;
  return magnitude >= 0 && magnitude <= limit && (hemisphere == hemispheres[0] || hemisphere == hemispheres[1]);
}

// parse_position returns a warning, or NULL.
static const char *parse_position(const struct photo *photo, struct position *position) {
  const uint8_t *root = find_root_directory(photo), *gps_entry = find_entry(photo, root, TAG_GPS_DIRECTORY);
  if (photo->exif == NULL || (root != NULL && gps_entry == NULL)) return NULL;
  const uint8_t *gps = root == NULL ? NULL : find_directory(photo, gps_entry + ENTRY_VALUE_OFFSET);
  if (gps == NULL) return "the EXIF data is malformed";
  if (find_entry(photo, gps, TAG_LATITUDE_REFERENCE + 1) == NULL) return NULL;
  if (!read_coordinate(photo, gps, TAG_LATITUDE_REFERENCE, "NS", 90, &position->latitude)) {
    return "the latitude or its hemisphere is missing, or it exceeds 90 degrees";
  }
  if (!read_coordinate(photo, gps, TAG_LONGITUDE_REFERENCE, "EW", 180, &position->longitude)) {
    return "the longitude or its hemisphere is missing, or it exceeds 180 degrees";
  }
  if ((position->latitude == 0 && position->longitude == 0) || read_value(photo, gps, TAG_STATUS, 1) == 'V') return "the camera had no GPS fix";
  double altitude = read_sexagesimal(photo, gps, TAG_ALTITUDE_REFERENCE + 1, 1);
  uint32_t reference = read_value(photo, gps, TAG_ALTITUDE_REFERENCE, 1);
  position->is_known = true;
  position->has_altitude = altitude >= 0;
  position->altitude = reference == 1 || reference == 3 ? -altitude : altitude;
  return NULL;
}

const struct position *read_position(const struct photo *photo) {
  static struct position position;
  position.warning = parse_position(photo, &position);
  return &position;
}

int read_orientation(const struct photo *photo) {
  uint32_t orientation = read_value(photo, find_root_directory(photo), TAG_ORIENTATION, 2);
  return orientation >= 1 && orientation <= 8 ? orientation : 1;
}
