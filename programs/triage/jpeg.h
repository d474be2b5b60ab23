// A streaming decoder of baseline and progressive JPEG files (ITU-T T.81).
//
// A full decode of 12 megapixels needs 18 MB, so of a large photo it keeps only
// the mean (the DC coefficient) of each 8x8 block.
#pragma once
#include "runtime.h"

struct component {
  uint8_t id, quantization_index;
  int horizontal_sampling, vertical_sampling;
  int blocks_per_row, block_count;
  bool has_dc_scan;
  uint16_t quantization[64];  // in zigzag order
  int16_t *coefficients;      // photo.coefficient_count per block, quantized and in zigzag order
};

// The content of an APP1 segment, after its header.
struct metadata {
  uint8_t *data;  // NULL if absent
  int size;
};

struct photo {
  int width, height;
  int max_horizontal_sampling, max_vertical_sampling;
  int component_count;
  struct component components[3];
  int coefficient_count;  // 1 or 64
  // The sum of the squares of each AC coefficient of luma, in natural order. It is an estimate in a large progressive photo.
  double luma_energies[64];
  // In such a photo, each of the first mask_count luma blocks has a bit for each nonzero coefficient, by zigzag index.
  // A refinement scan cannot be decoded without them.
  uint64_t *nonzero_masks;
  int mask_count;
  struct metadata exif, xmp;
};

// natural_order maps a zigzag index to 8 * vertical + horizontal frequency.
extern uint8_t natural_order[64];

// decode_photo reads stdin, and exits with an error unless it is a supported JPEG file.
struct photo *decode_photo(void);
