#include "xmp.h"

#include "degrees.h"

#define NOT_A_NUMBER __builtin_nan("")

struct text {
  const uint8_t *next, *end;
};

static bool skip_prefix(struct text *text, const char *prefix) {
  if (!has_prefix(text->next, text->end - text->next, prefix)) return false;
  while (*prefix++ != 0) text->next++;
  return true;
}

static void skip_spaces(struct text *text) {
  while (text->next < text->end && *text->next <= ' ') text->next++;
}

// find_value advances packet past the next property whose name ends with suffix, and sets value to its trimmed text.
// A property is an attribute or an element. One that is empty counts as absent.
static bool find_value(struct text *packet, const char *suffix, struct text *value) {
  while (packet->next < packet->end) {
    if (!skip_prefix(packet, suffix)) {
      packet->next++;
      continue;
    }
    skip_spaces(packet);
    bool is_attribute = skip_prefix(packet, "=");
    skip_spaces(packet);
    if (is_attribute ? !skip_prefix(packet, "\"") && !skip_prefix(packet, "'") : !skip_prefix(packet, ">")) continue;
    uint8_t terminator = is_attribute ? packet->next[-1] : '<';
    skip_spaces(packet);
    *value = (struct text){packet->next, packet->next};
    for (; packet->next < packet->end && *packet->next != terminator; packet->next++) {
      if (*packet->next > ' ') value->end = packet->next + 1;
    }
    // A closing tag matches too, and only spaces follow it. A value without its terminator is truncated.
    if (packet->next < packet->end && value->end > value->next) return true;
  }
  return false;
}

// has_value reports whether a property that ends with suffix equals one of the NULL-terminated texts, or differs from all.
static bool has_value(struct text packet, const char *suffix, const char *const *texts, bool expects_match) {
  for (struct text value; find_value(&packet, suffix, &value);) {
    bool is_match = false;
    for (const char *const *text = texts; *text != NULL; text++) {
      struct text rest = value;
      is_match |= skip_prefix(&rest, *text) && rest.next == rest.end;
    }
    if (is_match == expects_match) return true;
  }
  return false;
}

// parse_decimal reads digits with an optional decimal point. It returns NaN if there is no digit.
static double parse_decimal(struct text *text) {
  double digits = 0, divisor = 1;
  bool has_digit = false, has_point = false;
  for (; text->next < text->end; text->next++) {
    if (*text->next >= '0' && *text->next <= '9') {
      digits = 10 * digits + (*text->next - '0');
      divisor *= has_point ? 10 : 1;
      has_digit = true;
    } else if (*text->next == '.' && !has_point) {
      has_point = true;
    } else {
      break;
    }
  }
  return has_digit ? digits / divisor : NOT_A_NUMBER;
}

#define LIST(...) ((const char *const[]){__VA_ARGS__, NULL})

// An axis has NULL-terminated lists: of its properties' suffixes, and of each hemisphere's spellings, the letter first.
struct axis {
  const char *const *suffixes;
  const char *reference_suffix;
  const char *const *positive_names, *const *negative_names;
};

// read_reference_sign returns the sign that the axis's Ref properties give: 0 without any, and NaN unless all name one hemisphere.
static double read_reference_sign(struct text packet, const struct axis *axis) {
  bool can_be_positive = !has_value(packet, axis->reference_suffix, axis->positive_names, false);
  bool can_be_negative = !has_value(packet, axis->reference_suffix, axis->negative_names, false);
  return can_be_positive || can_be_negative ? can_be_positive - can_be_negative : NOT_A_NUMBER;
}

// parse_coordinate reads decimal degrees, as DJI writes them, or the standard's "DDD,MM.mmK" and "DDD,MM,SSK".
// A sign or letter must agree with reference_sign, unless that is 0.
static double parse_coordinate(struct text text, const struct axis *axis, double reference_sign) {
  double sign = skip_prefix(&text, "-") ? -1 : skip_prefix(&text, "+") ? 1 : 0;
  double degrees = parse_decimal(&text);
  if (text.next != text.end) {
    double minutes = skip_prefix(&text, ",") ? parse_decimal(&text) : 0, seconds = skip_prefix(&text, ",") ? parse_decimal(&text) : 0;
    if (sign != 0) return NOT_A_NUMBER;
    sign = skip_prefix(&text, axis->negative_names[0]) ? -1 : skip_prefix(&text, axis->positive_names[0]) ? 1 : 0;
    if (sign == 0 || text.next != text.end) return NOT_A_NUMBER;
    degrees = add_degree_parts(degrees, minutes, seconds);
  }
  if (reference_sign == 0) return sign < 0 ? -degrees : degrees;
  return sign == 0 || sign == reference_sign ? reference_sign * degrees : NOT_A_NUMBER;
}

// read_coordinate returns the value that all properties of axis share.
static double read_coordinate(struct text packet, const struct axis *axis, bool *is_present) {
  // About 20 m. One writer may round to a hundredth of a minute.
  const double max_difference = 0.0002;
  double coordinate = NOT_A_NUMBER, reference_sign = read_reference_sign(packet, axis);
  bool is_first = true;
  for (const char *const *suffixes = axis->suffixes; *suffixes != NULL; suffixes++) {
    for (struct text rest = packet, value; find_value(&rest, *suffixes, &value); is_first = false) {
      double other = parse_coordinate(value, axis, reference_sign);
      coordinate = is_first ? other : __builtin_fabs(other - coordinate) <= max_difference ? coordinate : NOT_A_NUMBER;
      *is_present = true;
    }
  }
  return coordinate;
}

struct xmp_position parse_xmp_position(const uint8_t *packet, int size) {
  struct text text = {packet, packet + size};
  struct xmp_position position = {0};
  struct axis latitude = {LIST(":GpsLatitude", "drone-dji:Latitude", ":GPSLatitude"), ":GPSLatitudeRef", LIST("N", "North"), LIST("S", "South")};
  // Some of DJI's firmware misspells the longitude.
  struct axis longitude = {LIST(":GpsLongitude", ":GpsLongtitude", "drone-dji:Longitude", ":GPSLongitude"), ":GPSLongitudeRef", LIST("E", "East"),
                           LIST("W", "West")};
  position.latitude = read_coordinate(text, &latitude, &position.is_present);
  position.longitude = read_coordinate(text, &longitude, &position.is_present);
  position.is_void = has_value(text, ":GpsStatus", LIST("Invalid"), true) || has_value(text, ":GPSStatus", LIST("V"), true);
  position.is_other_datum = has_value(text, ":GPSMapDatum", LIST("WGS-84", "WGS 84", "WGS84", "WGS 1984"), false);
  return position;
}
