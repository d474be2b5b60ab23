#include "encoder.h"

enum { DC_TABLE, AC_TABLE, SYMBOL_COUNT = 256, MAX_CODE_LENGTH = 16, END_OF_BLOCK = 0x00, SIXTEEN_ZEROS = 0xf0 };

// All components share one code for each of DC_TABLE and AC_TABLE. A first pass counts the symbols, with is_writing unset.
static struct code { int count, length, bits; } codes[2][SYMBOL_COUNT];
static bool is_writing;

static char *text_end;
static uint32_t pending_bytes, pending_bits;
static int pending_byte_count, pending_bit_count;

// flush_base64 writes up to three pending bytes as four characters.
static void flush_base64(void) {
  static const char alphabet[] = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
  uint32_t group = pending_bytes << 8 * (3 - pending_byte_count);
  for (int index = 0; index < 4; index++) *text_end++ = index <= pending_byte_count ? alphabet[group >> (18 - 6 * index) & 63] : '=';
  pending_byte_count = 0;
}

static void write_byte(uint8_t byte) {
  pending_bytes = pending_bytes << 8 | byte;
  if (++pending_byte_count == 3) flush_base64();
}

static void write_sequence(const uint8_t *bytes, int size) {
  for (int index = 0; index < size; index++) write_byte(bytes[index]);
}

#define WRITE_BYTES(...) write_sequence((const uint8_t[]){__VA_ARGS__}, sizeof((const uint8_t[]){__VA_ARGS__}))

static void write_bits(int bits, int length) {
  pending_bits = pending_bits << length | (bits & ((1 << length) - 1));
  for (pending_bit_count += length; pending_bit_count >= 8;) {
    uint8_t byte = pending_bits >> (pending_bit_count -= 8);
    write_byte(byte);
    if (byte == 0xff) write_byte(0);
  }
}

// encode_value writes the symbol of zero_count and the size of value, and then the bits of value.
static void encode_value(int table, int zero_count, int value) {
  int size = value == 0 ? 0 : 32 - __builtin_clz(MAX(value, -value));
  struct code *code = &codes[table][zero_count << 4 | size];
  if (!is_writing) {
    code->count++;
    return;
  }
  write_bits(code->bits, code->length);
  write_bits(value - (value < 0), size);
}

// get_step returns the quantization step of the coefficient with a natural index.
static int get_step(int index) { return 12 + 5 * (index / 8 + index % 8); }

// encode_block encodes the 8x8 samples of channel from left and top, each the mean of scale by scale pixels.
static void encode_block(const struct image *image, const float *basis, int channel, int left, int top, int scale, int *previous_mean) {
  float values[64], transposed[64];
  for (int index = 0; index < 64; index++) {
    values[index] = 0;
    for (int part = 0; part < scale * scale; part++) {
      int x = left + index % 8 * scale + part % scale, y = top + index / 8 * scale + part / scale;
      values[index] += get_pixel(image, MIN(x, image->width - 1), MIN(y, image->height - 1))[channel] / (scale * scale);
    }
  }
  transform_rows(basis, values, transposed);
  transform_rows(basis, transposed, values);
  int zero_count = 0;
  for (int index = 0; index < 64; index++) {
    int level = __builtin_nearbyintf(values[natural_order[index]] / get_step(natural_order[index]));
    if (index == 0) {
      encode_value(DC_TABLE, 0, level - *previous_mean);
      *previous_mean = level;
    } else if (level == 0) {
      zero_count++;
    } else {
      for (; zero_count >= 16; zero_count -= 16) encode_value(AC_TABLE, SIXTEEN_ZEROS >> 4, 0);
      encode_value(AC_TABLE, zero_count, level);
      zero_count = 0;
    }
  }
  if (zero_count > 0) encode_value(AC_TABLE, END_OF_BLOCK, 0);
}

static void encode_scan(const struct image *image) {
  const float *inverse_basis = make_dct_basis();
  float basis[64];
  for (int index = 0; index < 64; index++) basis[index] = inverse_basis[index % 8 * 8 + index / 8];
  int previous_means[3] = {0};
  for (int top = 0; top < image->height; top += 16) {
    for (int left = 0; left < image->width; left += 16) {
      for (int block = 0; block < 4; block++) encode_block(image, basis, 0, left + block % 2 * 8, top + block / 2 * 8, 1, &previous_means[0]);
      for (int channel = 1; channel < 3; channel++) encode_block(image, basis, channel, left, top, 2, &previous_means[channel]);
    }
  }
}

// choose_lengths starts with the longest codes, and halves the one that saves the most bits for the code space that it takes,
// until that is full. T.81 reserves the last code. It returns the number of symbols.
static int choose_lengths(struct code *table) {
  int symbol_count = 0;
  for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
    if (table[symbol].count > 0) table[symbol].length = MAX_CODE_LENGTH, symbol_count++;
  }
  for (int free_space = (1 << MAX_CODE_LENGTH) - 1 - symbol_count;;) {
    struct code *best = NULL;
    for (struct code *code = table; code < table + SYMBOL_COUNT; code++) {
      bool can_shrink = code->length > 1 && 1 << (MAX_CODE_LENGTH - code->length) <= free_space;
      if (can_shrink && (best == NULL || (int64_t)code->count << code->length > (int64_t)best->count << best->length)) best = code;
    }
    if (best == NULL) return symbol_count;
    free_space -= 1 << (MAX_CODE_LENGTH - best->length--);
  }
}

// write_table assigns the codes in the order of T.81, annex C.
static void write_table(int table_index) {
  struct code *table = codes[table_index];
  WRITE_BYTES(0xff, 0xc4, 0, 3 + MAX_CODE_LENGTH + choose_lengths(table), table_index << 4);  // There are at most 162 symbols.
  for (int length = 1; length <= MAX_CODE_LENGTH; length++) {
    int count = 0;
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) count += table[symbol].length == length;
    write_byte(count);
  }
  for (int length = 1, bits = 0; length <= MAX_CODE_LENGTH; length++, bits *= 2) {
    for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
      if (table[symbol].length == length) table[symbol].bits = bits++, write_byte(symbol);
    }
  }
}

void print_jpeg_as_base64(const struct image *thumbnail) {
  // A pixel has 1.5 coefficients of at most 24 bits. Stuffing may double that, and base64 adds a third.
  enum { MAX_CHARACTERS_PER_PIXEL = 12, MAX_HEADER_LENGTH = 1000 };
  int width = thumbnail->width, height = thumbnail->height;
  char *text = text_end = allocate_zeroed((width + 8) * (height + 8) * MAX_CHARACTERS_PER_PIXEL + MAX_HEADER_LENGTH);
  encode_scan(thumbnail);
  WRITE_BYTES(0xff, 0xd8, 0xff, 0xdb, 0, 67, 0);
  for (int index = 0; index < 64; index++) write_byte(get_step(natural_order[index]));
  WRITE_BYTES(0xff, 0xc0, 0, 17, 8, height >> 8, height, width >> 8, width, 3, 1, 0x22, 0, 2, 0x11, 0, 3, 0x11, 0);
  write_table(DC_TABLE);
  write_table(AC_TABLE);
  WRITE_BYTES(0xff, 0xda, 0, 12, 3, 1, 0, 2, 0, 3, 0, 0, 63, 0);
  is_writing = true;
  encode_scan(thumbnail);
  write_bits(0x7f, 7);
  WRITE_BYTES(0xff, 0xd9);
  if (pending_byte_count > 0) flush_base64();
  print_text(STDOUT, text);
}
