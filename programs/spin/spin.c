// spin computes for as long as its input asks.
//
// The input is two decimal numbers: an iteration count and a seed. The output is
// the state of a linear congruential generator after that many iterations, as 16
// hex digits and a newline. A checker can compute it in logarithmic time.
#include "../wasi.h"

static uint8_t input[64];

// parse_decimal reads the number at *cursor and skips the separator after it.
static uint64_t parse_decimal(const uint8_t **cursor) {
  const uint8_t *start = *cursor;
  uint64_t value = 0;
  for (; **cursor >= '0' && **cursor <= '9'; ++*cursor) {
    value = value * 10 + (**cursor - '0');
  }
  if (*cursor == start) {
    static const char usage[] = "expected the input \"ITERATION_COUNT SEED\" in decimal\n";
    write_bytes(2, usage, sizeof usage - 1);
    proc_exit(1);
  }
  ++*cursor;
  return value;
}

void _start(void) {
  read_stdin(input, sizeof input - 2);
  const uint8_t *cursor = input;
  uint64_t iteration_count = parse_decimal(&cursor);
  uint64_t state = parse_decimal(&cursor);
#pragma clang loop unroll(disable)
  for (; iteration_count > 0; iteration_count--) {
    state = state * 6364136223846793005 + 1442695040888963407;
  }
  print_hex_line(state);
}
