// Decodes the entropy-coded data of a scan (T.81, annexes F and G).
#include "decoder.h"

// Encoders write about 10 scans. Each costs time for every block, however short it is.
enum { MAX_SCAN_COUNT = 64 };

struct scan_component {
  struct component *component;
  const struct huffman_table *dc_table, *ac_table;
  int16_t prediction;
};

// A scan holds the zigzag indices from first_index to last_index, without their lowest shift bits.
// A refinement scan holds only the bit above those.
struct scan {
  struct photo *photo;
  struct scan_component components[3];
  int component_count, first_index, last_index, shift;
  bool is_refinement;
  bool discards_coefficients;  // It is a baseline scan of a photo that keeps only DC coefficients.
  struct bit_reader reader;
  int empty_block_count;  // the rest of a run of blocks without new coefficients
  double energy_weight;   // the number of blocks that each decoded block stands for
  int tiled_block_count;  // the luma blocks that stand for the whole photo
  double *energies;       // of the current luma block's tile
};

// read_empty_block_count returns the length of a run that includes the current block.
static int read_empty_block_count(struct scan *scan, int exponent) { return (1 << exponent) + read_bits(&scan->reader, exponent); }

// add_luma_energy takes a nonzero coefficient of a photo that does not keep it.
static void add_luma_energy(struct scan *scan, int block_index, int index, int value) {
  struct photo *photo = scan->photo;
  // The middle of the range that the missing low bits could give.
  double magnitude = (((2 * (int64_t)MAX(value, -value) + 1) << scan->shift) - 1) / 2.0;
  scan->energies[index] += scan->energy_weight * magnitude * magnitude;
  if (block_index < photo->mask_count) photo->nonzero_masks[block_index] |= 1ull << index;
}

// read_common_coefficients does most of the work for a large baseline photo, without a call or a bit reader in memory.
// It reads the AC coefficients of a block from index on, and adds their squares to energies unless that is NULL. It returns
// the index before an end-of-block code, a long code, an error or a marker, which read_ac_coefficients then handles.
__attribute__((always_inline)) static inline int read_common_coefficients(struct bit_reader *reader, const uint16_t *lookup, double *energies, int index) {
  uint64_t bits = reader->bits;
  int available_count = reader->bit_count;
  while (index < 64) {
    if (available_count < 32 && !refill_without_marker(&bits, &available_count)) break;
    unsigned entry = lookup[bits >> (64 - LOOKUP_BITS)], length = entry >> 8, bit_count = entry & 15, next_index = index + (entry >> 4 & 15);
    if (bit_count == 0 || next_index > 63) break;
    bits <<= length;
    if (energies != NULL) {
      // A negative value has a first bit of 0, and the complement of its magnitude.
      double magnitude = (int64_t)((bits ^ ~((int64_t)bits >> 63)) >> (64 - bit_count));
      energies[next_index] += magnitude * magnitude;
    }
    bits <<= bit_count;
    available_count -= length + bit_count;
    index = next_index + 1;
  }
  *reader = (struct bit_reader){bits, available_count};
  return index;
}

__attribute__((noinline)) static int add_common_energies(struct scan *scan, const uint16_t *lookup, int index) {
  __builtin_assume(scan->energies != NULL);
  return read_common_coefficients(&scan->reader, lookup, scan->energies, index);
}

__attribute__((noinline)) static int skip_common_coefficients(struct scan *scan, const uint16_t *lookup, int index) {
  return read_common_coefficients(&scan->reader, lookup, NULL, index);
}

static void read_ac_coefficients(struct scan *scan, const struct scan_component *entry, int16_t *block, int block_index) {
  struct photo *photo = scan->photo;
  for (int index = MAX(1, scan->first_index); index <= scan->last_index && scan->empty_block_count == 0; index++) {
    if (scan->discards_coefficients) {
      index = entry->component == photo->components ? add_common_energies(scan, entry->ac_table->lookup, index)
                                                    : skip_common_coefficients(scan, entry->ac_table->lookup, index);
      if (index == 64) break;
    }
    int symbol = read_symbol(&scan->reader, entry->ac_table), zero_count = symbol >> 4, bit_count = symbol & 15;
    if (bit_count == 0 && zero_count < 15) {
      scan->empty_block_count = read_empty_block_count(scan, zero_count);
      break;
    }
    index += zero_count;
    if (index > scan->last_index) exit_as_corrupt();
    int value = read_signed(&scan->reader, bit_count);
    if (index < photo->coefficient_count) {
      block[index] = value * (1 << scan->shift);
    } else if (entry->component == photo->components && value != 0) {
      add_luma_energy(scan, block_index, index, value);
    }
  }
}

// refine_until_zero adds a bit to each nonzero coefficient from index on, and skips zero_count zeros.
// It returns the index of the next zero, or last_index + 1. If block is NULL, mask has its nonzero coefficients.
static int refine_until_zero(struct scan *scan, int16_t *block, uint64_t mask, int index, int zero_count) {
  for (; index <= scan->last_index; index++) {
    if (block == NULL && mask >> index == 0) return MIN(index + zero_count, scan->last_index + 1);
    if (block == NULL ? mask >> index & 1 : block[index] != 0) {
      int bit = read_bits(&scan->reader, 1);
      if (block != NULL) block[index] += bit * (block[index] > 0 ? 1 : -1) * (1 << scan->shift);
    } else if (zero_count-- == 0) {
      break;
    }
  }
  return index;
}

static void refine_ac_coefficients(struct scan *scan, const struct scan_component *entry, int16_t *block, int block_index) {
  uint64_t mask = block == NULL ? scan->photo->nonzero_masks[block_index] : 0;
  int index = scan->first_index;
  for (; index <= scan->last_index && scan->empty_block_count == 0; index++) {
    int symbol = read_symbol(&scan->reader, entry->ac_table), zero_count = symbol >> 4, bit_count = symbol & 15;
    if (bit_count == 0 && zero_count < 15) {
      scan->empty_block_count = read_empty_block_count(scan, zero_count);
      break;
    }
    int value = read_signed(&scan->reader, bit_count);
    index = refine_until_zero(scan, block, mask, index, zero_count);
    if (bit_count > 1 || index > scan->last_index) exit_as_corrupt();
    if (block != NULL) {
      block[index] = value * (1 << scan->shift);
    } else if (value != 0) {
      add_luma_energy(scan, block_index, index, value);
    }
  }
  refine_until_zero(scan, block, mask, index, 64);
}

static void read_block(struct scan *scan, struct scan_component *entry, int block_index) {
  int16_t *block = entry->component->coefficients + block_index * scan->photo->coefficient_count;
  if (entry->component == scan->photo->components) scan->energies = scan->photo->luma_energies[find_tile(scan->photo, block_index, scan->tiled_block_count)];
  if (scan->first_index == 0 && scan->is_refinement) {
    block[0] |= read_bits(&scan->reader, 1) << scan->shift;
  } else if (scan->first_index == 0) {
    entry->prediction += read_signed(&scan->reader, read_symbol(&scan->reader, entry->dc_table) & 15);
    block[0] = entry->prediction * (1 << scan->shift);
  }
  if (scan->first_index > 0 && scan->is_refinement) {
    refine_ac_coefficients(scan, entry, scan->photo->coefficient_count == 64 ? block : NULL, block_index);
  } else {
    read_ac_coefficients(scan, entry, block, block_index);
  }
  if (scan->empty_block_count > 0) scan->empty_block_count--;
}

static void restart_scan(struct scan *scan, int restart_index) {
  if (find_marker() != MARKER_FIRST_RESTART + restart_index % 8) exit_as_corrupt();
  scan->reader.bits = scan->reader.bit_count = scan->empty_block_count = 0;
  for (int index = 0; index < scan->component_count; index++) scan->components[index].prediction = 0;
}

// read_units decodes the minimum coded units of scan. With one component, a unit is one block.
static void read_units(struct scan *scan, int restart_interval) {
  const struct photo *photo = scan->photo;
  const struct component *first = scan->components[0].component;
  bool is_interleaved = scan->component_count > 1;
  int units_per_row = divide_rounding_up(photo->width * (is_interleaved ? 1 : first->horizontal_sampling), 8 * photo->max_horizontal_sampling);
  int row_count = divide_rounding_up(photo->height * (is_interleaved ? 1 : first->vertical_sampling), 8 * photo->max_vertical_sampling);
  scan->energy_weight = 1;
  scan->tiled_block_count = photo->components->block_count;
  if (scan->is_refinement && scan->first_index >= photo->coefficient_count) {
    // The rows that have masks stand for all.
    int masked_row_count = MIN(row_count, photo->mask_count / first->blocks_per_row);
    scan->energy_weight = (double)row_count / MAX(1, masked_row_count);
    if (masked_row_count < row_count) scan->tiled_block_count = masked_row_count * first->blocks_per_row;
    row_count = masked_row_count;
  }
  for (int unit = 0; unit < units_per_row * row_count; unit++) {
    if (restart_interval > 0 && unit > 0 && unit % restart_interval == 0) restart_scan(scan, unit / restart_interval - 1);
    for (struct scan_component *entry = scan->components; entry < scan->components + scan->component_count; entry++) {
      const struct component *component = entry->component;
      int width = is_interleaved ? component->horizontal_sampling : 1, height = is_interleaved ? component->vertical_sampling : 1;
      int first_block = unit / units_per_row * height * component->blocks_per_row + unit % units_per_row * width;
      for (int row = 0; row < height; row++) {
        for (int column = 0; column < width; column++) read_block(scan, entry, first_block + row * component->blocks_per_row + column);
      }
    }
  }
}

// add_component returns false if the frame has no component with the ID in fields.
static bool add_component(struct scan *scan, struct decoder *decoder, const uint8_t *fields) {
  struct component *component = scan->photo->components, *end = component + scan->photo->component_count;
  while (component < end && component->id != fields[0]) component++;
  if (component == end) return false;
  struct scan_component *entry = &scan->components[scan->component_count++];
  *entry = (struct scan_component){component, &decoder->dc_tables[fields[1] >> 4 & 3], &decoder->ac_tables[fields[1] & 3], 0};
  bool is_first_dc_scan = scan->first_index == 0 && !scan->is_refinement;
  if ((is_first_dc_scan && !entry->dc_table->is_defined) || (scan->last_index > 0 && !entry->ac_table->is_defined)) {
    exit_with_error("the JPEG file has no Huffman table for component %; save it again as an ordinary JPEG", component->id);
  }
  if (is_first_dc_scan) {
    component->has_dc_scan = true;
    for (int index = 0; index < 64; index++) component->quantization[index] = decoder->quantization_tables[component->quantization_index][index];
    if (component->quantization[0] == 0) exit_with_error("the JPEG file has no quantization table for component %", component->id);
  }
  return true;
}

bool read_scan(struct decoder *decoder, const uint8_t *header, int size) {
  static struct scan scan;
  if (size < 6 || size != 4 + 2 * header[0] || header[0] > decoder->photo.component_count) return false;
  if (++decoder->scan_count > MAX_SCAN_COUNT) exit_with_error("the JPEG file has more than % scans", MAX_SCAN_COUNT);
  const uint8_t *parameters = decoder->is_progressive ? header + size - 3 : (const uint8_t *)"\x00\x3f\x00";
  scan.photo = &decoder->photo;
  scan.first_index = parameters[0];
  scan.last_index = parameters[1];
  scan.is_refinement = parameters[2] >> 4 != 0;
  scan.shift = parameters[2] & 15;
  scan.discards_coefficients = !decoder->is_progressive && decoder->photo.coefficient_count == 1;
  scan.reader.bits = scan.reader.bit_count = scan.empty_block_count = scan.component_count = 0;
  if (scan.first_index > scan.last_index || scan.last_index > 63 || (scan.first_index > 0 && header[0] > 1)) return false;
  for (int index = 0; index < header[0]; index++) {
    if (!add_component(&scan, decoder, header + 1 + 2 * index)) return false;
  }
  bool adds_luma_energies = scan.components[0].component == decoder->photo.components;
  if (scan.first_index < decoder->photo.coefficient_count || adds_luma_energies) read_units(&scan, decoder->restart_interval);
  return true;
}
