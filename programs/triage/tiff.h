// Reads the fields of the TIFF structure in an Exif segment (TIFF 6.0, section 2).
#pragma once
#include "runtime.h"

struct directory {
  const uint8_t *tiff;  // the header, from which all offsets count
  int tiff_size;
  const uint8_t *entries;
  int entry_count;  // 0 if the directory is absent or malformed
  bool is_malformed;
};

// A field that is present has count 0 and data NULL if its tag is repeated, its type is unsupported or its offset is invalid.
struct field {
  bool is_present, is_big_endian;
  int type, count;
  const uint8_t *data;
};

// find_root_directory accepts NULL for a photo without an Exif segment.
struct directory find_root_directory(const uint8_t *tiff, int tiff_size);

// find_subdirectory returns the directory at the offset that tag holds in parent.
struct directory find_subdirectory(const struct directory *parent, int tag);

struct field find_field(const struct directory *directory, int tag);

// read_number returns the value at index, or NaN unless field has expected_count
// integers or rationals and that value is finite and not negative.
double read_number(struct field field, int index, int expected_count);

// matches_text reports whether field, in upper case and without spaces, hyphens and underscores, equals expected.
// An absent field matches "".
bool matches_text(struct field field, const char *expected);
