"""Trains the network of water.c, and writes OUTPUT_DIRECTORY/weights.h and OUTPUT_DIRECTORY/checkpoint.pt.

Usage: train.py DATA_DIRECTORY STEP_COUNT OUTPUT_DIRECTORY
"""

import math
import random
import sys
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy
import torch
from PIL import Image
from sklearn.metrics import roc_auc_score
from torch import Tensor
from torch.nn import functional

from network import CELL_SIZE, THUMBNAIL_AREA, Network, compute_features, estimate_water_fraction, format_header, stack_photos
from paint import CROP_SIZE, Example, paint_fields, paint_flood, repaint_crop
from prepare import GROUND_LABEL, WATER_LABEL

BATCH_SIZE: int = 24
MOSAIC_PROBABILITY: float = 0.3
FLOOD_PROBABILITY: float = 0.06
FIELDS_PROBABILITY: float = 0.04
VALIDATION_PAIRS: list[tuple[str, str]] = [("flood-area", "rsscn7"), ("flood-area", "intel"), ("rsscn7", "rsscn7"), ("intel", "intel")]


class Source(NamedTuple):
    sampling_weight: float
    is_overhead: bool
    repaint_probability: float = 0


SOURCES: dict[str, Source] = {
    "flickr": Source(0.46, False, 0.2),
    "floodnet": Source(0.4, True, 0.6),
    "boruszyn": Source(0.05, True),
    "caliterra": Source(0.03, True),
    "garfield": Source(0.03, True),
    "lewis": Source(0.03, True),
}


def load_examples(directory: Path) -> list[Example]:
    return [Example(Image.open(path).convert("RGB"), Image.open(path.with_suffix(".png")).convert("L")) for path in sorted(directory.glob("*.jpg"))]


def crop_randomly(example: Example, is_overhead: bool) -> Example:
    width, height = example.photo.size
    unzoomed_side = CROP_SIZE * math.sqrt(width * height / THUMBNAIL_AREA)
    min_log_scale = -0.9 if is_overhead else -0.5
    side = unzoomed_side * math.exp(random.uniform(min_log_scale, 0.25))
    aspect = math.exp(random.uniform(-0.2, 0.2))
    crop_width, crop_height = min(width, side * aspect), min(height, side / aspect)
    left, top = random.uniform(0, width - crop_width), random.uniform(0, height - crop_height)
    box = (left, top, min(width, left + crop_width), min(height, top + crop_height))
    photo = example.photo.resize((CROP_SIZE, CROP_SIZE), random.choice([Image.Resampling.BOX, Image.Resampling.BILINEAR]), box)
    mask = example.mask.resize((CROP_SIZE, CROP_SIZE), Image.Resampling.NEAREST, box)
    transpositions = [None, *Image.Transpose] if is_overhead or random.random() < 0.1 else [None, Image.Transpose.FLIP_LEFT_RIGHT]
    transposition = random.choice(transpositions)
    return Example(photo, mask) if transposition is None else Example(photo.transpose(transposition), mask.transpose(transposition))


def make_mosaic(crops: list[Example]) -> Example:
    """Joins four crops at half their size, to imitate a higher flight."""
    mosaic = Example(Image.new("RGB", (CROP_SIZE, CROP_SIZE)), Image.new("L", (CROP_SIZE, CROP_SIZE)))
    side = CROP_SIZE // 2
    for index, crop in enumerate(crops):
        corner = (index % 2 * side, index // 2 * side)
        mosaic.photo.paste(crop.photo.reduce(2), corner)
        mosaic.mask.paste(crop.mask.resize((side, side), Image.Resampling.NEAREST), corner)
    return mosaic


def draw_source_name() -> str:
    return random.choices(list(SOURCES), [source.sampling_weight for source in SOURCES.values()])[0]


def sample_land(examples_by_source: dict[str, list[Example]]) -> Example:
    """Returns a mostly dry crop with too much texture to be sky."""
    while True:
        crop = crop_randomly(random.choice(examples_by_source[draw_source_name()]), is_overhead=False)
        gradients = numpy.abs(numpy.diff(numpy.asarray(crop.photo.convert("L"), numpy.float32)))
        if (numpy.asarray(crop.mask) <= GROUND_LABEL).mean() > 0.8 and numpy.median(gradients) >= 4:
            return crop


def sample_crop(examples_by_source: dict[str, list[Example]]) -> Example:
    choice = random.random()
    if choice < FLOOD_PROBABILITY + FIELDS_PROBABILITY:
        return (paint_flood if choice < FLOOD_PROBABILITY else paint_fields)(sample_land(examples_by_source))
    name = draw_source_name()
    examples, source = examples_by_source[name], SOURCES[name]
    if source.is_overhead and random.random() < MOSAIC_PROBABILITY:
        crop = make_mosaic([crop_randomly(example, source.is_overhead) for example in random.choices(examples, k=4)])
    else:
        crop = crop_randomly(random.choice(examples), source.is_overhead)
    return repaint_crop(crop) if random.random() < source.repaint_probability else crop


def jitter_colours(rgb: Tensor) -> Tensor:
    def draw_factors(deviation: float, channel_count: int = 1) -> Tensor:
        return (deviation * torch.randn(len(rgb), channel_count, 1, 1)).exp()

    grey = rgb.mean(dim=1, keepdim=True)
    rgb = torch.lerp(grey, rgb, draw_factors(0.25))
    rgb = torch.lerp(grey.mean(dim=(2, 3), keepdim=True), rgb, draw_factors(0.2))
    return (rgb * (draw_factors(0.18) * draw_factors(0.035, 3))).clamp(0, 1)


def compute_loss(logits: Tensor, masks: Tensor) -> Tensor:
    dry_shares = functional.avg_pool2d((masks <= GROUND_LABEL).float(), CELL_SIZE)
    water_shares = functional.avg_pool2d((masks == WATER_LABEL).float(), CELL_SIZE)
    return -(water_shares * functional.logsigmoid(logits) + dry_shares * functional.logsigmoid(-logits)).mean()


def train_network(data_directory: Path, step_count: int) -> Network:
    examples = {name: load_examples(data_directory / "training" / name) for name in SOURCES}
    network = Network().to(memory_format=torch.channels_last)
    optimizer = torch.optim.AdamW(network.parameters(), weight_decay=0.05, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.006, total_steps=step_count, pct_start=0.1)
    for step in range(step_count):
        crops = [sample_crop(examples) for _ in range(BATCH_SIZE)]
        masks = torch.from_numpy(numpy.stack([numpy.asarray(crop.mask) for crop in crops])).unsqueeze(1)
        features = compute_features(jitter_colours(stack_photos([crop.photo for crop in crops])))
        loss = compute_loss(network(features), masks)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        schedule.step()
        if step % 500 == 0:
            print(f"step {step}: loss {loss.item():.3f}", flush=True)
    return network.eval()


def print_validation(network: Network, validation_directory: Path) -> None:
    """Prints the AUC of photos for each pair in VALIDATION_PAIRS."""
    fractions: defaultdict[tuple[str, bool], list[float]] = defaultdict(list)
    for path in sorted(validation_directory.glob("*/*.jpg")):
        has_water = WATER_LABEL in numpy.asarray(Image.open(path.with_suffix(".png")))
        fractions[path.parent.name, has_water].append(estimate_water_fraction(network, path))
    for wet_source, dry_source in VALIDATION_PAIRS:
        positives, negatives = fractions[wet_source, True], fractions[dry_source, False]
        auc = roc_auc_score([True] * len(positives) + [False] * len(negatives), positives + negatives)
        print(f"wet {wet_source} against dry {dry_source}: AUC {auc:.3f}; mean water_fraction of the wet photos {numpy.mean(positives):.2f}")


def main() -> None:
    data_directory, step_count, output_directory = Path(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3])
    output_directory.mkdir(parents=True, exist_ok=True)
    random.seed(1)
    torch.manual_seed(1)
    # The thread count would change the order of the sums, and so the weights.
    torch.set_num_threads(1)
    network = train_network(data_directory, step_count)
    torch.save(network.state_dict(), output_directory / "checkpoint.pt")
    (output_directory / "weights.h").write_text(format_header(network))
    print_validation(network, data_directory / "validation")


if __name__ == "__main__":
    main()
