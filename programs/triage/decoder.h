// The state that the segment parser (jpeg.c) and the entropy decoder (scan.c) share.
#pragma once
#include "huffman.h"
#include "jpeg.h"

// T.81, table B.1.
enum {
  MARKER_BASELINE = 0xc0,
  MARKER_PROGRESSIVE = 0xc2,
  MARKER_HUFFMAN = 0xc4,
  MARKER_LAST_FRAME = 0xcf,
  MARKER_FIRST_RESTART = 0xd0,
  MARKER_START_OF_IMAGE = 0xd8,
  MARKER_END_OF_IMAGE = 0xd9,
  MARKER_START_OF_SCAN = 0xda,
  MARKER_QUANTIZATION = 0xdb,
  MARKER_RESTART_INTERVAL = 0xdd,
  MARKER_EXIF = 0xe1,
  MARKER_ADOBE = 0xee,
};

struct decoder {
  struct photo photo;
  bool is_progressive;
  bool is_untransformed;  // an Adobe segment says that the components are not YCbCr
  int restart_interval, scan_count;
  uint16_t quantization_tables[4][64];  // in zigzag order; all 0 until defined
  struct huffman_table dc_tables[4], ac_tables[4];
};

// find_marker consumes the input up to and including the next marker, and returns it.
uint8_t find_marker(void);

// read_scan decodes the data that follows header. It returns false if header is malformed.
bool read_scan(struct decoder *decoder, const uint8_t *header, int size);
