// Reads the position and orientation of a photo (Exif 3.0), and the position in its XMP if EXIF has none.
#pragma once
#include "jpeg.h"

struct position {
  bool is_known, has_altitude;
  double latitude, longitude;
  double altitude;      // metres above sea level or the ellipsoid
  const char *warning;  // why the position or altitude is omitted, or NULL; it needs no JSON escaping
};

const struct position *read_position(const struct photo *photo);

// read_orientation returns the Orientation tag, from 1 to 8, or 1 if it is absent or invalid.
int read_orientation(const struct photo *photo);
