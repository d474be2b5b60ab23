#include "blur.h"

// The share of fine detail from which the score is 0.
static const double SHARP_DETAIL_RATIO = 0.4;
// The energies below are per block.
// Quantization can hide this much noise from estimate_noise_energy, and keep it in the coarser frequencies.
static const double MIN_NOISE_ENERGY = 2;
// More noise, a deviation of 12 in 255, is a texture such as gravel.
static const double MAX_NOISE_ENERGY = 150;
// Less detail is the rounding error of a smooth gradient, which would otherwise look sharp.
static const double MIN_DETAIL_ENERGY = 30;

// A camera's overlay, such as a timestamp, is sharp in a blurred photo too. Up to a quarter of
// the tiles are left out if their fine detail exceeds that of all others by this factor.
static const double OVERLAY_FACTOR = 4;

// A plain gradient, which survives any blur, has only odd frequencies.
static bool is_fine(int frequency) { return frequency >= 2 && frequency % 2 == 0; }

static double get_energy(const struct photo *photo, int tile, int zigzag_index) {
  double step = photo->components->quantization[zigzag_index];
  return photo->luma_energies[tile][zigzag_index] * step * step;
}

// add_scene_energies adds the energies of the tiles without an overlay to energies, in natural order, and returns their number of blocks.
static int add_scene_energies(const struct photo *photo, double *energies) {
  static int block_counts[TILE_COUNT];
  static double fine_energies[TILE_COUNT];
  int total_count = photo->components->block_count, used_tile_count = 0, scene_block_count = 0;
  for (int block = 0; block < total_count; block++) used_tile_count += block_counts[find_tile(photo, block, total_count)]++ == 0;
  for (int tile = 0; tile < TILE_COUNT; tile++) {
    for (int index = 0; index < 64; index++) {
      bool is_fine_detail = is_fine(natural_order[index] % 8) || is_fine(natural_order[index] / 8);
      if (is_fine_detail) fine_energies[tile] += get_energy(photo, tile, index) / MAX(1, block_counts[tile]);
    }
  }
  for (int tile = 0; tile < TILE_COUNT; tile++) {
    int similar_count = 0;
    for (int other = 0; other < TILE_COUNT; other++) similar_count += OVERLAY_FACTOR * fine_energies[other] >= fine_energies[tile];
    if (similar_count <= used_tile_count / 4) continue;
    scene_block_count += block_counts[tile];
    for (int index = 0; index < 64; index++) energies[natural_order[index]] += get_energy(photo, tile, index);
  }
  return scene_block_count;
}

// estimate_noise_energy returns the largest energy among the fine diagonal frequencies, where a blurred scene has none.
// A mean would be too low, because quantization removes the noise from some of them.
static double estimate_noise_energy(const double *energies) {
  double noise_energy = 0;
  for (int index = 0; index < 64; index++) {
    int horizontal = index % 8, vertical = index / 8;
    if (MIN(horizontal, vertical) >= 2 && MAX(horizontal, vertical) >= 3) noise_energy = MAX(noise_energy, energies[index]);
  }
  return noise_energy;
}

// score_blur compares fine with coarse luma detail. It takes the worse direction, because motion blurs only one.
double score_blur(const struct photo *photo) {
  static double energies[64];
  int block_count = add_scene_energies(photo, energies);
  double noise_energy = MAX(MIN_NOISE_ENERGY * block_count, MIN(estimate_noise_energy(energies), MAX_NOISE_ENERGY * block_count));
  double energy_ratio = 1;
  for (int direction = 0; direction < 2; direction++) {
    double fine_energy = 0, total_energy = 0;
    for (int index = 0; index < 64; index++) {
      int frequency = direction == 0 ? index % 8 : index / 8;
      double energy = MAX(0, energies[index] - noise_energy);
      if (frequency >= 1) total_energy += energy;
      if (is_fine(frequency)) fine_energy += energy;
    }
    energy_ratio = MIN(energy_ratio, fine_energy / MAX(MIN_DETAIL_ENERGY * block_count, total_energy));
  }
  return MAX(0, 1 - __builtin_sqrt(energy_ratio) / SHARP_DETAIL_RATIO);
}
