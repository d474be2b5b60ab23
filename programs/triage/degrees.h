#pragma once
#include <stdbool.h>

// add_degree_parts returns NaN if a part is NaN, if minutes or seconds exceed 60, or if they follow a fraction, which may already include them.
static inline double add_degree_parts(double degrees, double minutes, double seconds) {
  bool is_ambiguous = (degrees != __builtin_floor(degrees) && minutes + seconds > 0) || (minutes != __builtin_floor(minutes) && seconds > 0);
  return is_ambiguous || minutes > 60 || seconds > 60 ? __builtin_nan("") : degrees + minutes / 60 + seconds / 3600;
}
