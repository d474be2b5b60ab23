#include "thumbnail.h"

#include "exif.h"

// THUMBNAIL_AREA and CELL_SIZE match training/train.py.
enum { THUMBNAIL_AREA = 160 * 120, CELL_SIZE = 8, MAX_CELLS_PER_SIDE = 100 };

const float *make_dct_basis(void) {
  static const float cosines[] = {1, 0.98078528f, 0.92387953f, 0.83146961f, 0.70710678f, 0.55557023f, 0.38268343f, 0.19509032f, 0};
  static float basis[64];
  for (int index = 0; index < 64; index++) {
    int angle = index % 8 == 0 ? 4 : (index / 8 * 2 + 1) * (index % 8) % 32;  // in 16ths of pi
    angle = MIN(angle, 32 - angle);
    basis[index] = (angle <= 8 ? cosines[angle] : -cosines[16 - angle]) / 2;
  }
  return basis;
}

void transform_rows(const float *basis, const float *source, float *destination) {
  for (int row = 0; row < 8; row++) {
    for (int position = 0; position < 8; position++) {
      float sum = 0;
      for (int frequency = 0; frequency < 8; frequency++) sum += source[8 * row + frequency] * basis[8 * position + frequency];
      destination[8 * position + row] = sum;
    }
  }
}

static int16_t encode_sample(float sample) { return 8 * MAX(-128, MIN(sample, 127)); }

// convert_to_samples replaces each block's coefficient_count coefficients with as many samples, multiplied by 8.
static void convert_to_samples(struct component *component, int coefficient_count) {
  const float *basis = make_dct_basis();
  for (int block_index = 0; block_index < component->block_count; block_index++) {
    int16_t *block = component->coefficients + block_index * coefficient_count;
    float values[64], transposed[64];
    for (int index = 0; index < coefficient_count; index++) values[natural_order[index]] = (float)block[index] * component->quantization[index];
    if (coefficient_count == 1) {
      values[0] /= 8;
    } else {
      transform_rows(basis, values, transposed);
      transform_rows(basis, transposed, values);
    }
    for (int index = 0; index < coefficient_count; index++) block[index] = encode_sample(values[index]);
  }
}

// average_cell returns the mean of component in one cell of a grid of column_count by row_count over photo.
static float average_cell(const struct photo *photo, const struct component *component, int column, int row, int column_count, int row_count) {
  int shift = photo->coefficient_count == 1 ? 0 : 3, side = 1 << shift;  // side samples span a block
  double width = (double)photo->width * component->horizontal_sampling * side / (8 * photo->max_horizontal_sampling);
  double height = (double)photo->height * component->vertical_sampling * side / (8 * photo->max_vertical_sampling);
  double left = width * column / column_count, right = width * (column + 1) / column_count;
  double top = height * row / row_count, bottom = height * (row + 1) / row_count, sum = 0;
  for (int y = top; y < bottom; y++) {
    for (int x = left; x < right; x++) {
      int block_index = (y >> shift) * component->blocks_per_row + (x >> shift);
      double area = (MIN(x + 1, right) - MAX(x, left)) * (MIN(y + 1, bottom) - MAX(y, top));
      sum += area * component->coefficients[(block_index * side + (y & (side - 1))) * side + (x & (side - 1))];
    }
  }
  return sum / (8 * (right - left) * (bottom - top));
}

static int scale_side(int side, int other_side) {
  int cell_count = __builtin_sqrt((double)THUMBNAIL_AREA * side / other_side) / CELL_SIZE + 0.5;
  return CELL_SIZE * MAX(1, MIN(cell_count, MAX_CELLS_PER_SIDE));
}

struct image make_thumbnail(struct photo *photo) {
  int orientation = read_orientation(photo);
  bool is_transposed = orientation >= 5;
  bool reverses_columns = orientation == 2 || orientation == 3 || orientation == 7 || orientation == 8;
  bool reverses_rows = orientation == 3 || orientation == 4 || orientation == 6 || orientation == 7;
  int column_count = scale_side(photo->width, photo->height), row_count = scale_side(photo->height, photo->width);
  struct image thumbnail = allocate_image(is_transposed ? row_count : column_count, is_transposed ? column_count : row_count, 3);
  for (int channel = 0; channel < photo->component_count; channel++) {
    convert_to_samples(&photo->components[channel], photo->coefficient_count);
    for (int row = 0; row < row_count; row++) {
      for (int column = 0; column < column_count; column++) {
        int x = reverses_columns ? column_count - 1 - column : column, y = reverses_rows ? row_count - 1 - row : row;
        float *pixel = is_transposed ? get_pixel(&thumbnail, y, x) : get_pixel(&thumbnail, x, y);
        pixel[channel] = average_cell(photo, &photo->components[channel], column, row, column_count, row_count);
      }
    }
  }
  return thumbnail;
}

bool has_colour(const struct image *thumbnail) {
  for (int index = 0; index < thumbnail->width * thumbnail->height; index++) {
    const float *pixel = thumbnail->values + 3 * index;
    if (__builtin_fabsf(pixel[1]) >= 1 || __builtin_fabsf(pixel[2]) >= 1) return true;
  }
  return false;
}
