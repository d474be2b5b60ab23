// Scales a photo to the size that the water network was trained on.
#pragma once
#include "jpeg.h"

// An image holds its values by row, then column, then channel.
struct image {
  int width, height, channel_count;
  float *values;
};

static inline struct image allocate_image(int width, int height, int channel_count) {
  return (struct image){width, height, channel_count, allocate_zeroed(width * height * channel_count * sizeof(float))};
}

static inline float *get_pixel(const struct image *image, int x, int y) { return image->values + (y * image->width + x) * image->channel_count; }

// make_dct_basis returns the factors of T.81, A.3.3, indexed by 8 * position + frequency.
const float *make_dct_basis(void);

// transform_rows multiplies each row of source by basis, and writes it as a column of destination. With the result of
// make_dct_basis that is the inverse DCT, and with its transpose the DCT.
void transform_rows(const float *basis, const float *source, float *destination);

// make_thumbnail returns an upright YCbCr image of about 160x120 pixels, with values from -128 to 127.
// It overwrites the coefficients of photo.
struct image make_thumbnail(struct photo *photo);

// has_colour is false for a greyscale photo, whether it is stored with one component or three.
bool has_colour(const struct image *thumbnail);
