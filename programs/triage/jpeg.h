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

// A photo has a grid of TILES_PER_SIDE by TILES_PER_SIDE tiles, each of whole luma blocks.
enum { TILES_PER_SIDE = 8, TILE_COUNT = TILES_PER_SIDE * TILES_PER_SIDE };

struct photo {
  int width, height;
  int max_horizontal_sampling, max_vertical_sampling;
  int component_count;
  struct component components[3];
  int coefficient_count;  // 1 or 64
  // For each tile, the sum of the squares of each quantized AC coefficient of luma, in zigzag order. It is an estimate in a large progressive photo.
  double luma_energies[TILE_COUNT][64];
  // In such a photo, each of the first mask_count luma blocks has a bit for each nonzero coefficient, by zigzag index.
  // A refinement scan cannot be decoded without them.
  uint64_t *nonzero_masks;
  int mask_count;
  struct metadata exif, xmp;
};

// find_tile returns the tile of the luma block at block_index, in a grid over the first block_count blocks.
static inline int find_tile(const struct photo *photo, int block_index, int block_count) {
  int blocks_per_row = photo->components->blocks_per_row, column = block_index % blocks_per_row;
  return (block_index - column) * TILES_PER_SIDE / block_count * TILES_PER_SIDE + column * TILES_PER_SIDE / blocks_per_row;
}

// natural_order maps a zigzag index to 8 * vertical + horizontal frequency.
extern uint8_t natural_order[64];

// decode_photo reads stdin, and exits with an error unless it is a supported JPEG file.
struct photo *decode_photo(void);
