// checksum prints the 64-bit FNV-1a hash of stdin as 16 hex digits and a newline.
//
// It is the load-test guest. It uses no libc and one page of memory, so that a
// job measures the mesh and not the program.
#include "../wasi.h"

static uint8_t buffer[16384];

void _start(void) {
  uint64_t hash = 0xcbf29ce484222325;
  for (uint32_t size; (size = read_stdin(buffer, sizeof buffer)) > 0;) {
    for (uint32_t index = 0; index < size; index++) {
      hash = (hash ^ buffer[index]) * 0x100000001b3;
    }
  }
  print_hex_line(hash);
}
