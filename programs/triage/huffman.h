// Huffman tables, and the reader of entropy-coded data.
#pragma once
#include "runtime.h"

enum {
  MAX_CODE_LENGTH = 16,
  LOOKUP_BITS = 11,  // a code of up to this length is decoded by one table lookup
};

struct huffman_table {
  bool is_defined;
  // lookup maps the next LOOKUP_BITS bits to length << 8 | symbol, or to 0 for a longer code.
  uint16_t lookup[1 << LOOKUP_BITS];
  // A code of a given length is below code_limits[length], and its symbol is symbols[code + symbol_offsets[length]].
  int code_limits[MAX_CODE_LENGTH + 1], symbol_offsets[MAX_CODE_LENGTH + 1];
  uint8_t symbols[256];
};

// A bit_reader stops at the next marker. Reading past it is an error.
struct bit_reader {
  uint64_t bits;  // left-aligned
  int bit_count;
};

_Noreturn void exit_as_truncated(void);
_Noreturn void exit_as_corrupt(void);

// parse_huffman_table reads 16 code counts and their symbols. It returns their size, or 0 if they are invalid.
int parse_huffman_table(struct huffman_table *table, const uint8_t *data, int size);

// refill_without_marker adds 32 bits to at most 32, unless the next 4 bytes are not buffered or one of them is 0xff.
static inline bool refill_without_marker(uint64_t *bits, int *bit_count) {
  const uint8_t *next = input.next;
  if (input.end - next < 4) return false;
  uint32_t word;
  __builtin_memcpy(&word, next, sizeof word);
  if ((~word - 0x01010101) & word & 0x80808080) return false;
  *bits |= (uint64_t)__builtin_bswap32(word) << (32 - *bit_count);
  *bit_count += 32;
  input.next = next + 4;
  return true;
}

// refill_bits loads as many bytes as fit, and exits with an error if reader then has fewer than required_count bits.
void refill_bits(struct bit_reader *reader, int required_count);

// read_bits reads 0 to 16 bits.
static inline int read_bits(struct bit_reader *reader, int count) {
  if (reader->bit_count < count) refill_bits(reader, count);
  int value = reader->bits >> 1 >> (63 - count);
  reader->bits <<= count;
  reader->bit_count -= count;
  return value;
}

// read_signed reads a coefficient of count bits (T.81, figure F.12).
static inline int read_signed(struct bit_reader *reader, int count) {
  int value = read_bits(reader, count);
  return 2 * value < 1 << count ? value + 1 - (1 << count) : value;
}

static inline int read_symbol(struct bit_reader *reader, const struct huffman_table *table) {
  if (reader->bit_count < MAX_CODE_LENGTH) refill_bits(reader, 0);
  int entry = table->lookup[reader->bits >> (64 - LOOKUP_BITS)];
  if (entry != 0) {
    read_bits(reader, entry >> 8);
    return entry & 0xff;
  }
  for (int length = LOOKUP_BITS + 1; length <= MAX_CODE_LENGTH; length++) {
    if ((int)(reader->bits >> (64 - length)) < table->code_limits[length]) {
      return table->symbols[read_bits(reader, length) + table->symbol_offsets[length]];
    }
  }
  exit_as_corrupt();
}
