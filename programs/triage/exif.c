#include "exif.h"

#include "degrees.h"
#include "tiff.h"
#include "xmp.h"

enum {
  TAG_ORIENTATION = 0x112,
  TAG_GPS_DIRECTORY = 0x8825,
  TAG_LATITUDE_REFERENCE = 1,
  TAG_LATITUDE = 2,
  TAG_LONGITUDE_REFERENCE = 3,
  TAG_LONGITUDE = 4,
  TAG_ALTITUDE_REFERENCE = 5,
  TAG_ALTITUDE = 6,
  TAG_STATUS = 9,
  TAG_MEASURE_MODE = 10,
  TAG_MAP_DATUM = 18,
};

static double read_degrees(struct field field) { return add_degree_parts(read_number(field, 0, 3), read_number(field, 1, 3), read_number(field, 2, 3)); }

static bool matches_hemisphere(struct field field, const char *name) { return matches_text(field, name) || matches_text(field, (char[]){name[0], 0}); }

// read_sign returns 1, -1, or NaN if field names neither hemisphere.
static double read_sign(struct field field, const char *positive_name, const char *negative_name) {
  return matches_hemisphere(field, positive_name) ? 1 : matches_hemisphere(field, negative_name) ? -1 : __builtin_nan("");
}

// is_in_range is false for NaN.
static bool is_in_range(double value, double minimum, double maximum) { return value >= minimum && value <= maximum; }

static bool is_integer_in_range(double value, int minimum, int maximum) { return is_in_range(value, minimum, maximum) && value == (int)value; }

static bool is_empty_or_equal(struct field field, const char *expected) { return matches_text(field, "") || matches_text(field, expected); }

// parse_altitude returns a warning, or NULL.
static const char *parse_altitude(const struct directory *gps, struct position *position) {
  struct field altitude = find_field(gps, TAG_ALTITUDE), reference_field = find_field(gps, TAG_ALTITUDE_REFERENCE);
  if (!altitude.is_present) return NULL;
  if (!is_empty_or_equal(find_field(gps, TAG_MEASURE_MODE), "3")) return "no altitude: GPSMeasureMode is not 3, a three-dimensional fix";
  double reference = reference_field.is_present ? read_number(reference_field, 0, 1) : 0;
  if (!is_integer_in_range(reference, 0, 3)) return "no altitude: GPSAltitudeRef is not 0, 1, 2 or 3";
  position->altitude = read_number(altitude, 0, 1) * (reference == 1 || reference == 3 ? -1 : 1);
  // The range excludes sentinels such as 65535, and a negative numerator stored as unsigned.
  if (!is_in_range(position->altitude, -1000, 20000)) return "no altitude: GPSAltitude is malformed or not from -1000 to 20000 m";
  if (position->altitude == 0) return "no altitude: GPSAltitude is 0, which cameras write for an unknown altitude";
  position->has_altitude = true;
  return NULL;
}

// validate_position sets position->is_known, or returns a warning.
static const char *validate_position(struct position *position, bool is_void, bool is_other_datum) {
  if (is_void || (position->latitude == 0 && position->longitude == 0)) return "no position: the camera had no GPS fix";
  if (!is_in_range(position->latitude, -90, 90)) return "no position: GPSLatitude or GPSLatitudeRef is missing, malformed or out of range";
  if (!is_in_range(position->longitude, -180, 180)) return "no position: GPSLongitude or GPSLongitudeRef is missing, malformed or out of range";
  if (is_other_datum) return "no position: GPSMapDatum is not WGS 84";
  position->is_known = true;
  return NULL;
}

// parse_position returns a warning, or NULL. XMP counts only if EXIF has no coordinate.
static const char *parse_position(const struct directory *gps, struct metadata xmp, struct position *position) {
  if (gps->is_malformed) return "no position: the EXIF data is malformed";
  struct field latitude = find_field(gps, TAG_LATITUDE), longitude = find_field(gps, TAG_LONGITUDE), datum = find_field(gps, TAG_MAP_DATUM);
  bool is_void = !is_empty_or_equal(find_field(gps, TAG_STATUS), "A");
  if (!latitude.is_present && !longitude.is_present) {
    struct xmp_position found = parse_xmp_position(xmp.data, xmp.size);
    position->latitude = found.latitude;
    position->longitude = found.longitude;
    return found.is_present ? validate_position(position, is_void || found.is_void, found.is_other_datum) : NULL;
  }
  position->latitude = read_degrees(latitude) * read_sign(find_field(gps, TAG_LATITUDE_REFERENCE), "NORTH", "SOUTH");
  position->longitude = read_degrees(longitude) * read_sign(find_field(gps, TAG_LONGITUDE_REFERENCE), "EAST", "WEST");
  const char *warning = validate_position(position, is_void, !is_empty_or_equal(datum, "WGS84") && !matches_text(datum, "WGS1984"));
  return warning != NULL ? warning : parse_altitude(gps, position);
}

const struct position *read_position(const struct photo *photo) {
  static struct position position;
  struct directory root = find_root_directory(photo->exif.data, photo->exif.size), gps = find_subdirectory(&root, TAG_GPS_DIRECTORY);
  position.warning = parse_position(&gps, photo->xmp, &position);
  return &position;
}

int read_orientation(const struct photo *photo) {
  struct directory root = find_root_directory(photo->exif.data, photo->exif.size);
  double orientation = read_number(find_field(&root, TAG_ORIENTATION), 0, 1);
  return is_integer_in_range(orientation, 1, 8) ? orientation : 1;
}
