#include "huffman.h"

void exit_as_truncated(void) { exit_with_error("the JPEG file is truncated"); }

void exit_as_corrupt(void) { exit_with_error("the JPEG file's image data is corrupt"); }

int parse_huffman_table(struct huffman_table *table, const uint8_t *data, int size) {
  if (size < MAX_CODE_LENGTH) return 0;
  for (int index = 0; index < COUNT_OF(table->lookup); index++) table->lookup[index] = 0;
  int max_symbol_count = MIN(size - MAX_CODE_LENGTH, COUNT_OF(table->symbols)), symbol_index = 0;
  for (int length = 1, code = 0; length <= MAX_CODE_LENGTH; length++, code *= 2) {
    int count = data[length - 1], shift = LOOKUP_BITS - length;
    if (code + count > 1 << length || symbol_index + count > max_symbol_count) return 0;
    table->symbol_offsets[length] = symbol_index - code;
    table->code_limits[length] = code + count;
    for (; count > 0; count--, code++, symbol_index++) {
      table->symbols[symbol_index] = data[MAX_CODE_LENGTH + symbol_index];
      for (int suffix = 0; shift >= 0 && suffix < 1 << shift; suffix++) {
        table->lookup[code << shift | suffix] = length << 8 | table->symbols[symbol_index];
      }
    }
  }
  table->is_defined = true;
  return MAX_CODE_LENGTH + symbol_index;
}

void refill_bits(struct bit_reader *reader, int required_count) {
  while (reader->bit_count <= 56) {
    // A marker of 2 bytes ends all entropy-coded data.
    if (input.end - input.next < 2 && !fill_input(2)) exit_as_truncated();
    uint64_t value = input.next[0];
    if (value == 0xff && input.next[1] != 0) break;
    input.next += value == 0xff ? 2 : 1;
    reader->bits |= value << (56 - reader->bit_count);
    reader->bit_count += 8;
  }
  if (reader->bit_count < required_count) exit_as_corrupt();
}
