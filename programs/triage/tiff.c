#include "tiff.h"

enum { HEADER_SIZE = 8, ENTRY_SIZE = 12, ENTRY_TYPE_OFFSET = 2, ENTRY_COUNT_OFFSET = 4, ENTRY_VALUE_OFFSET = 8, MAX_INLINE_SIZE = 4 };

enum { BYTE = 1, ASCII, SHORT, LONG, RATIONAL, SBYTE, UNDEFINED, SSHORT, SLONG, SRATIONAL, IFD = 13 };

// A rational has an integer_count of 2, and an unsupported type has 0.
static const struct type_layout {
  uint8_t integer_size, integer_count;
  bool is_signed;
} type_layouts[] = {
    [BYTE] = {1, 1},        [ASCII] = {1, 1},        [UNDEFINED] = {1, 1},   [SHORT] = {2, 1},
    [LONG] = {4, 1},        [IFD] = {4, 1},          [RATIONAL] = {4, 2},
    [SBYTE] = {1, 1, true}, [SSHORT] = {2, 1, true}, [SLONG] = {4, 1, true}, [SRATIONAL] = {4, 2, true},
};

static uint32_t read_integer(const uint8_t *data, int size, bool is_big_endian) {
  uint32_t value = 0;
  for (int index = 0; index < size; index++) value = value << 8 | data[is_big_endian ? index : size - 1 - index];
  return value;
}

static bool is_big_endian(const struct directory *directory) { return directory->tiff[0] == 'M'; }

// resolve_offset returns NULL unless the size bytes at offset lie between the header and the end of the segment.
static const uint8_t *resolve_offset(const struct directory *directory, double offset, int64_t size) {
  bool is_valid = offset >= HEADER_SIZE && offset + size <= directory->tiff_size && offset == (int)offset;
  return is_valid ? directory->tiff + (int)offset : NULL;
}

static struct directory read_directory(const struct directory *parent, double offset) {
  const uint8_t *start = resolve_offset(parent, offset, 2);
  int entry_count = start == NULL ? 0 : read_integer(start, 2, is_big_endian(parent));
  if (resolve_offset(parent, offset, 2 + ENTRY_SIZE * entry_count) == NULL) return (struct directory){.is_malformed = true};
  return (struct directory){parent->tiff, parent->tiff_size, start + 2, entry_count};
}

struct directory find_root_directory(const uint8_t *tiff, int tiff_size) {
  struct directory header = {tiff, tiff_size};
  bool has_byte_order = tiff_size >= HEADER_SIZE && (has_prefix(tiff, tiff_size, "II") || has_prefix(tiff, tiff_size, "MM"));
  if (!has_byte_order || read_integer(tiff + 2, 2, is_big_endian(&header)) != 42) return (struct directory){.is_malformed = tiff != NULL};
  return read_directory(&header, read_integer(tiff + 4, 4, is_big_endian(&header)));
}

struct directory find_subdirectory(const struct directory *parent, int tag) {
  struct field offset = find_field(parent, tag);
  return offset.is_present ? read_directory(parent, read_number(offset, 0, 1)) : (struct directory){.is_malformed = parent->is_malformed};
}

struct field find_field(const struct directory *directory, int tag) {
  const uint8_t *entry = NULL;
  int match_count = 0;
  for (int index = 0; index < directory->entry_count; index++) {
    if (read_integer(directory->entries + ENTRY_SIZE * index, 2, is_big_endian(directory)) != tag) continue;
    entry = directory->entries + ENTRY_SIZE * index;
    match_count++;
  }
  struct field field = {.is_present = match_count > 0};
  if (match_count != 1) return field;
  field.is_big_endian = is_big_endian(directory);
  field.type = read_integer(entry + ENTRY_TYPE_OFFSET, 2, field.is_big_endian);
  if (field.type >= COUNT_OF(type_layouts) || type_layouts[field.type].integer_count == 0) return field;
  int64_t count = read_integer(entry + ENTRY_COUNT_OFFSET, 4, field.is_big_endian);
  int64_t size = count * type_layouts[field.type].integer_size * type_layouts[field.type].integer_count;
  const uint8_t *value = entry + ENTRY_VALUE_OFFSET;
  field.data = size <= MAX_INLINE_SIZE ? value : resolve_offset(directory, read_integer(value, 4, field.is_big_endian), size);
  field.count = field.data == NULL ? 0 : count;
  return field;
}

// read_term returns the integer at integer_index of field, or NaN if it is negative.
static double read_term(struct field field, int integer_index) {
  struct type_layout layout = type_layouts[field.type];
  uint32_t value = read_integer(field.data + integer_index * layout.integer_size, layout.integer_size, field.is_big_endian);
  return layout.is_signed && value >> (8 * layout.integer_size - 1) ? __builtin_nan("") : value;
}

double read_number(struct field field, int index, int expected_count) {
  if (field.count != expected_count || field.type == ASCII) return __builtin_nan("");
  if (type_layouts[field.type].integer_count == 1) return read_term(field, index);
  double denominator = read_term(field, 2 * index + 1);
  return denominator == 0 ? __builtin_nan("") : read_term(field, 2 * index) / denominator;
}

bool matches_text(struct field field, const char *expected) {
  if (field.is_present && (field.data == NULL || type_layouts[field.type].integer_size != 1)) return false;
  for (int index = 0; index < field.count && field.data[index] != 0; index++) {
    uint8_t character = field.data[index];
    if (character == ' ' || character == '-' || character == '_') continue;
    if (character >= 'a' && character <= 'z') character += 'A' - 'a';
    if (character != *expected) return false;
    expected++;
  }
  return *expected == 0;
}
