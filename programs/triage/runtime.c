#include "runtime.h"

#include <stdarg.h>

#include "../wasi.h"

enum { PAGE_SIZE = 65536 };

void *allocate_zeroed(size_t size) {
  size_t first_page = __builtin_wasm_memory_grow(0, (size + PAGE_SIZE - 1) / PAGE_SIZE);
  if (first_page == SIZE_MAX) exit_with_error("cannot allocate % bytes", (int)size);
  return (void *)(first_page * PAGE_SIZE);
}

bool has_prefix(const uint8_t *data, int size, const char *prefix) {
  for (int index = 0; prefix[index] != 0; index++) {
    if (index >= size || data[index] != (uint8_t)prefix[index]) return false;
  }
  return true;
}

struct input input;

bool fill_input(int size) {
  static uint8_t buffer[MAX_PEEK_SIZE];
  int buffered_size = input.end - input.next;
  if (buffered_size >= size) return true;
  for (int index = 0; index < buffered_size; index++) buffer[index] = input.next[index];
  while (buffered_size < size) {
    int read_size = read_stdin(buffer + buffered_size, sizeof buffer - buffered_size);
    if (read_size == 0) break;
    buffered_size += read_size;
  }
  input = (struct input){buffer, buffer + buffered_size};
  return buffered_size >= size;
}

void print_text(int fd, const char *text) {
  int size = 0;
  while (text[size] != 0) size++;
  write_bytes(fd, text, size);
}

void print_number(int fd, double value, int decimal_count) {
  double scale = 1;
  for (int index = 0; index < decimal_count; index++) scale *= 10;
  uint64_t digits = __builtin_fabs(value) * scale + 0.5;
  if (value < 0 && digits > 0) print_text(fd, "-");
  for (; decimal_count > 0 && digits % 10 == 0; decimal_count--) digits /= 10;
  char text[24], *start = text + sizeof text;
  for (int index = 0; index <= decimal_count || digits > 0; index++, digits /= 10) {
    if (index > 0 && index == decimal_count) *--start = '.';
    *--start = '0' + digits % 10;
  }
  write_bytes(fd, start, text + sizeof text - start);
}

void exit_with_error(const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  print_text(STDERR, "triage: ");
  for (; *format != 0; format++) {
    if (*format == '%') {
      print_number(STDERR, va_arg(arguments, int), 0);
    } else {
      write_bytes(STDERR, format, 1);
    }
  }
  va_end(arguments);
  print_text(STDERR, "\n");
  proc_exit(1);
}
