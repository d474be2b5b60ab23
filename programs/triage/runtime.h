// Memory, input and output, in place of a libc.
#pragma once
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))
#define COUNT_OF(array) ((int)(sizeof(array) / sizeof *(array)))

enum { STDOUT = 1, STDERR = 2, MAX_PEEK_SIZE = 65536 };

static inline int divide_rounding_up(int dividend, int divisor) { return (dividend + divisor - 1) / divisor; }

// allocate_zeroed returns memory that is never freed.
void *allocate_zeroed(size_t size);

// has_prefix reports whether the size bytes at data start with the string prefix.
bool has_prefix(const uint8_t *data, int size, const char *prefix);

// The bytes of stdin that are buffered and not yet consumed. Advance next to consume them.
extern struct input { const uint8_t *next, *end; } input;

// fill_input buffers size bytes, at most MAX_PEEK_SIZE, and returns false if stdin ends first.
// It invalidates pointers into the buffer.
bool fill_input(int size);

void print_text(int fd, const char *text);

// print_number rounds value, whose magnitude is below 1e11, to at most decimal_count decimals, up to 7.
void print_number(int fd, double value, int decimal_count);

// exit_with_error prints format, in which each % stands for an int argument, and exits with code 1.
_Noreturn void exit_with_error(const char *format, ...);
