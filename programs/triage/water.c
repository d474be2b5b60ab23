// A convolutional network that classifies each 8x8 cell of a thumbnail. training/train.py defines and trains it.
#include "water.h"

// Sharpens the probabilities, so that many doubtful cells of a dry photo do not add up to a pond.
enum { LOGIT_FACTOR = 2 };

// A layer is a 3x3 convolution with zero padding. input_count is a multiple of 4, and output_count is 1 or a multiple of 8.
struct layer {
  int input_count, output_count, stride, dilation;
  const float *scales, *biases;  // per output channel
  const int8_t *weights;         // by output channel, row, column and input channel
};

#include "weights.h"

// compute_features returns luma, two chroma channels and texture, as compute_features in training/train.py does.
static struct image compute_features(const struct image *thumbnail) {
  struct image features = allocate_image(thumbnail->width, thumbnail->height, 4);
  for (int y = 0; y < features.height; y++) {
    for (int x = 0; x < features.width; x++) {
      const float *pixel = get_pixel(thumbnail, x, y);
      const float *right = get_pixel(thumbnail, MIN(x + 1, features.width - 1), y), *below = get_pixel(thumbnail, x, MIN(y + 1, features.height - 1));
      float gradient = (__builtin_fabsf(*right - *pixel) + __builtin_fabsf(*below - *pixel)) / 255;
      float *output = get_pixel(&features, x, y);
      output[0] = 4 * (pixel[0] + 128) / 255 - 2;
      output[1] = 16 * pixel[1] / 255;
      output[2] = 16 * pixel[2] / 255;
      output[3] = 8 * __builtin_sqrtf(__builtin_sqrtf(gradient + 0.002f)) - 4;
    }
  }
  return features;
}

// copy_patch copies the 3x3 pixels, dilation apart, around center_x and center_y.
static void copy_patch(const struct image *source, int center_x, int center_y, int dilation, float *patch) {
  for (int y = center_y - dilation; y <= center_y + dilation; y += dilation) {
    for (int x = center_x - dilation; x <= center_x + dilation; x += dilation) {
      bool is_inside = x >= 0 && y >= 0 && x < source->width && y < source->height;
      for (int channel = 0; channel < source->channel_count; channel++) *patch++ = is_inside ? get_pixel(source, x, y)[channel] : 0;
    }
  }
}

// The weights of GROUP_SIZE output channels are interleaved, LANE_COUNT at a time.
enum { LANE_COUNT = 4, GROUP_SIZE = 8 };
typedef float float_lanes __attribute__((vector_size(LANE_COUNT * sizeof(float))));

// compute_dot_products multiplies patch by each channel of a group. size is a multiple of LANE_COUNT.
// The highest address is read first, so that one bounds check covers the whole group.
__attribute__((noinline, target("simd128"))) static void compute_dot_products(const float *patch, const float *group, int size, float *products) {
  float_lanes sums[GROUP_SIZE] = {0};
  const volatile float_lanes *weights = (const float_lanes *)group;
  for (const float_lanes *values = (const float_lanes *)patch, *end = values + size / LANE_COUNT; values < end; values++, weights += GROUP_SIZE) {
    __asm__("" : "+r"(weights));  // keeps the offsets constant
#pragma unroll
    for (int channel = GROUP_SIZE - 1; channel >= 0; channel--) sums[channel] += *values * weights[channel];
  }
#pragma unroll
  for (int channel = 0; channel < GROUP_SIZE; channel++) products[channel] = sums[channel][0] + sums[channel][1] + sums[channel][2] + sums[channel][3];
}

// apply_layer follows a hidden layer with a ReLU, and adds source if it has the shape of the output.
static struct image apply_layer(const struct layer *layer, const struct image *source, bool is_hidden) {
  struct image output = allocate_image(source->width / layer->stride, source->height / layer->stride, layer->output_count);
  bool is_residual = layer->stride == 1 && layer->input_count == layer->output_count;
  int patch_size = 9 * layer->input_count;
  float *patch = allocate_zeroed((1 + MAX(GROUP_SIZE, layer->output_count)) * patch_size * sizeof(float)), *weights = patch + patch_size;
  for (int channel = 0; channel < layer->output_count; channel++) {
    float *first = weights + channel / GROUP_SIZE * GROUP_SIZE * patch_size + channel % GROUP_SIZE * LANE_COUNT;
    for (int index = 0; index < patch_size; index++) {
      first[index / LANE_COUNT * LANE_COUNT * GROUP_SIZE + index % LANE_COUNT] = layer->weights[channel * patch_size + index] * layer->scales[channel];
    }
  }
  float products[GROUP_SIZE];
  for (int y = 0; y < output.height; y++) {
    for (int x = 0; x < output.width; x++) {
      copy_patch(source, x * layer->stride, y * layer->stride, layer->dilation, patch);
      for (int channel = 0; channel < layer->output_count; channel++) {
        if (channel % GROUP_SIZE == 0) compute_dot_products(patch, weights + channel * patch_size, patch_size, products);
        float value = layer->biases[channel] + products[channel % GROUP_SIZE];
        get_pixel(&output, x, y)[channel] = (is_hidden ? MAX(0, value) : value) + (is_residual ? get_pixel(source, x, y)[channel] : 0);
      }
    }
  }
  return output;
}

// compute_sigmoid approximates exp(x) by (1 + x / 1024) ^ 1024.
static double compute_sigmoid(double x) {
  double odds = 1 + MAX(-30, MIN(x, 30)) / 1024;
  for (int index = 0; index < 10; index++) odds *= odds;
  return odds / (1 + odds);
}

double estimate_water_fraction(const struct image *thumbnail) {
  struct image values = compute_features(thumbnail);
  for (int index = 0; index < COUNT_OF(layers); index++) values = apply_layer(&layers[index], &values, index < COUNT_OF(layers) - 1);
  int cell_count = values.width * values.height;
  double sum = 0;
  for (int index = 0; index < cell_count; index++) sum += compute_sigmoid(LOGIT_FACTOR * values.values[index]);
  return sum / cell_count;
}
