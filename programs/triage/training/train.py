"""Trains the network of water.c, and writes OUTPUT_DIRECTORY/weights.h and OUTPUT_DIRECTORY/checkpoint.pt.

Usage: train.py DATA_DIRECTORY STEP_COUNT OUTPUT_DIRECTORY
"""

import colorsys
import math
import random
import sys
from pathlib import Path
from typing import NamedTuple

import numpy
import torch
from PIL import Image
from sklearn.metrics import roc_auc_score
from torch import Tensor
from torch.nn import functional

from network import CELL_SIZE, THUMBNAIL_AREA, Network, compute_features, compute_probabilities, format_header, stack_photos
from prepare import GROUND_LABEL, UNKNOWN_LABEL, WATER_LABEL

CROP_SIZE: int = 96
BATCH_SIZE: int = 32
CLEAR_WATER_PROBABILITY: float = 0.4
GROUND_COVER_WEIGHTS: dict[str, float] = {"water": 0.4, "soil": 0.3, "asphalt": 0.3}
MOSAIC_PROBABILITY: float = 0.3


class Source(NamedTuple):
    sampling_weight: float
    is_overhead: bool
    repaint_probability: float = 0


class Example(NamedTuple):
    photo: Image.Image
    mask: Image.Image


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


def draw_soil_colour() -> numpy.ndarray:
    return numpy.array(colorsys.hsv_to_rgb(random.uniform(25, 50) / 360, random.uniform(0.05, 0.45), random.uniform(105, 215)))


def draw_asphalt_colour() -> numpy.ndarray:
    return numpy.array(colorsys.hsv_to_rgb(random.uniform(200, 280) / 360, random.uniform(0, 0.18), random.uniform(60, 170)))


def draw_road_markings() -> numpy.ndarray:
    """Selects the pixels of parallel, possibly dashed lines at a random angle."""
    rows, columns = numpy.indices((CROP_SIZE, CROP_SIZE)) + random.randrange(CROP_SIZE)
    angle = random.uniform(0, math.pi)
    across, along = rows * math.cos(angle) + columns * math.sin(angle), rows * math.sin(angle) - columns * math.cos(angle)
    return (across % random.uniform(6, 40) < random.uniform(0.8, 1.6)) & (along / random.uniform(10, 80) % 1 < random.uniform(0.4, 1.2))


def draw_water_colour() -> numpy.ndarray:
    if random.random() < CLEAR_WATER_PROBABILITY:
        return numpy.array(colorsys.hsv_to_rgb(random.uniform(90, 220) / 360, random.uniform(0.15, 0.6), random.uniform(20, 130)))
    return draw_soil_colour()


def recolour_pixels(rgb: numpy.ndarray, is_selected: numpy.ndarray, colour: numpy.ndarray, contrast: float) -> None:
    if is_selected.any():
        luma = rgb[is_selected].mean(axis=1, keepdims=True)
        rgb[is_selected] = colour + contrast * (luma - luma.mean())


def repaint_crop(crop: Example) -> Example:
    """Recolours water, and turns ground into water, soil or asphalt, because nearly all overhead photos are of one green region."""
    rgb, mask = numpy.array(crop.photo, numpy.float32), numpy.array(crop.mask)
    water_colour = draw_water_colour()
    recolour_pixels(rgb, mask == WATER_LABEL, water_colour, random.uniform(0.3, 0.9))
    (ground_cover,) = random.choices(list(GROUND_COVER_WEIGHTS), list(GROUND_COVER_WEIGHTS.values()))
    if ground_cover == "asphalt":
        recolour_pixels(rgb, mask == GROUND_LABEL, draw_asphalt_colour(), random.uniform(0, 0.8))
        rgb[(mask == GROUND_LABEL) & draw_road_markings()] += random.uniform(25, 110)
    elif ground_cover == "soil":
        recolour_pixels(rgb, mask == GROUND_LABEL, draw_soil_colour(), random.uniform(0.8, 1.6))
    else:
        recolour_pixels(rgb, mask == GROUND_LABEL, water_colour, random.uniform(0, 0.25))
        mask[mask == GROUND_LABEL] = WATER_LABEL
    return Example(Image.fromarray(rgb.clip(0, 255).astype(numpy.uint8)), Image.fromarray(mask))


def sample_crop(examples: list[Example], source: Source) -> Example:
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
        names = random.choices(list(SOURCES), [source.sampling_weight for source in SOURCES.values()], k=BATCH_SIZE)
        crops = [sample_crop(examples[name], SOURCES[name]) for name in names]
        masks = torch.from_numpy(numpy.stack([numpy.asarray(crop.mask) for crop in crops])).unsqueeze(1)
        features = compute_features(jitter_colours(stack_photos([crop.photo for crop in crops])))
        with torch.autocast("cpu", torch.bfloat16):
            logits = network(features)
        loss = compute_loss(logits.float(), masks)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        schedule.step()
        if step % 500 == 0:
            print(f"step {step}: loss {loss.item():.3f}", flush=True)
    return network.eval()


def print_validation(network: Network, source_directory: Path) -> None:
    """Prints the AUC of cells, because a source may have no dry photo."""
    cell_probabilities: list[float] = []
    cell_labels: list[bool] = []
    for example in load_examples(source_directory):
        probabilities = compute_probabilities(network, example.photo).numpy()
        labels = numpy.asarray(example.mask.resize(probabilities.shape[::-1], Image.Resampling.NEAREST))
        is_known = labels != UNKNOWN_LABEL
        cell_probabilities.extend(probabilities[is_known])
        cell_labels.extend(labels[is_known] == WATER_LABEL)
    print(f"{source_directory.name}: AUC of cells {roc_auc_score(cell_labels, cell_probabilities):.3f}")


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
    for source_directory in sorted((data_directory / "validation").iterdir()):
        print_validation(network, source_directory)


if __name__ == "__main__":
    main()
