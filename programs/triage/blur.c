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
  const double *energies = photo->luma_energies;
  int block_count = photo->components->block_count;
  double noise_energy = MAX(MIN_NOISE_ENERGY * block_count, MIN(estimate_noise_energy(energies), MAX_NOISE_ENERGY * block_count));
  double energy_ratio = 1;
  for (int direction = 0; direction < 2; direction++) {
    double fine_energy = 0, total_energy = 0;
    for (int index = 0; index < 64; index++) {
      int frequency = direction == 0 ? index % 8 : index / 8;
      double energy = MAX(0, energies[index] - noise_energy);
      if (frequency >= 1) total_energy += energy;
      // A plain gradient, which survives any blur, has only odd frequencies.
      if (frequency >= 2 && frequency % 2 == 0) fine_energy += energy;
    }
    energy_ratio = MIN(energy_ratio, fine_energy / MAX(MIN_DETAIL_ENERGY * block_count, total_energy));
  }
  return MAX(0, 1 - __builtin_sqrt(energy_ratio) / SHARP_DETAIL_RATIO);
}
