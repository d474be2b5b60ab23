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

// parse_coordinate reads signed degrees, as DJI writes them, or the standard's "DDD,MM.mmK" and "DDD,MM,SSK".
static double parse_coordinate(struct text text, const char *positive_letter, const char *negative_letter) {
  bool is_negative = skip_prefix(&text, "-"), has_sign = is_negative || skip_prefix(&text, "+");
  double degrees = parse_decimal(&text);
  if (text.next == text.end) return is_negative ? -degrees : degrees;
  double minutes = skip_prefix(&text, ",") ? parse_decimal(&text) : 0, seconds = skip_prefix(&text, ",") ? parse_decimal(&text) : 0;
  is_negative = skip_prefix(&text, negative_letter);
  if (has_sign || (!is_negative && !skip_prefix(&text, positive_letter)) || text.next != text.end) return NOT_A_NUMBER;
  return (is_negative ? -1 : 1) * add_degree_parts(degrees, minutes, seconds);
}

// read_coordinate returns the value that all properties with the NULL-terminated suffixes share.
static double read_coordinate(struct text packet, const char *const *suffixes, const char *positive_letter, const char *negative_letter, bool *is_present) {
  // About 20 m. One writer may round to a hundredth of a minute.
  const double max_difference = 0.0002;
  double coordinate = NOT_A_NUMBER;
  bool is_first = true;
  for (; *suffixes != NULL; suffixes++) {
    for (struct text rest = packet, value; find_value(&rest, *suffixes, &value); is_first = false) {
      double other = parse_coordinate(value, positive_letter, negative_letter);
      coordinate = is_first ? other : __builtin_fabs(other - coordinate) <= max_difference ? coordinate : NOT_A_NUMBER;
      *is_present = true;
    }
  }
  return coordinate;
}

#define LIST(...) ((const char *const[]){__VA_ARGS__, NULL})

struct xmp_position parse_xmp_position(const uint8_t *packet, int size) {
  struct text text = {packet, packet + size};
  struct xmp_position position = {0};
  position.latitude = read_coordinate(text, LIST(":GpsLatitude", "drone-dji:Latitude", ":GPSLatitude"), "N", "S", &position.is_present);
  // Some of DJI's firmware misspells the longitude.
  position.longitude =
      read_coordinate(text, LIST(":GpsLongitude", ":GpsLongtitude", "drone-dji:Longitude", ":GPSLongitude"), "E", "W", &position.is_present);
  position.is_void = has_value(text, ":GpsStatus", LIST("Invalid"), true) || has_value(text, ":GPSStatus", LIST("V"), true);
  position.is_other_datum = has_value(text, ":GPSMapDatum", LIST("WGS-84", "WGS 84", "WGS84", "WGS 1984"), false);
  return position;
}
