// Reads the coordinates in an XMP packet: those of the exif namespace, and DJI's.
#pragma once
#include "runtime.h"

struct xmp_position {
  bool is_present;             // the packet names a coordinate
  bool is_void, is_other_datum;
  double latitude, longitude;  // NaN if missing, malformed or repeated with another value
};

// parse_xmp_position accepts a NULL packet of size 0.
struct xmp_position parse_xmp_position(const uint8_t *packet, int size);
