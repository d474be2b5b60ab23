// The WASI preview 1 calls that the guests without a libc need.
#include <stdint.h>

#define WASI_IMPORT(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(name)))

struct iovec {
  const void *data;
  uint32_t size;
};

WASI_IMPORT("fd_read") int fd_read(int fd, const struct iovec *vectors, int count, uint32_t *size);
WASI_IMPORT("fd_write") int fd_write(int fd, const struct iovec *vectors, int count, uint32_t *size);
WASI_IMPORT("proc_exit") _Noreturn void proc_exit(int exit_code);

// read_stdin returns the number of bytes read, which is 0 at the end of the input.
static inline uint32_t read_stdin(void *buffer, uint32_t capacity) {
  uint32_t size;
  if (fd_read(0, &(struct iovec){buffer, capacity}, 1, &size) != 0) proc_exit(1);
  return size;
}

static inline void write_bytes(int fd, const void *data, uint32_t size) {
  uint32_t written;
  if (fd_write(fd, &(struct iovec){data, size}, 1, &written) != 0 || written != size) proc_exit(1);
}

static inline void print_hex_line(uint64_t value) {
  char line[17];
  line[16] = '\n';
  for (int index = 15; index >= 0; index--, value >>= 4) {
    line[index] = "0123456789abcdef"[value & 15];
  }
  write_bytes(1, line, sizeof line);
}
