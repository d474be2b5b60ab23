"""Trains the network of water.c and writes its weights as a C header.

Usage: train.py DATA_DIRECTORY STEP_COUNT OUTPUT_HEADER

It needs PyTorch, Pillow and scikit-learn. DATA_DIRECTORY holds
{training,validation}/SOURCE/NAME.jpg, each with a mask NAME.png in which 0 is
dry, 255 is water and 128 is unknown. A mask that is all 192 says only that
the photo shows water somewhere. journal/triage.md describes the sources.
"""

import math
import random
import sys
from pathlib import Path
from typing import NamedTuple

import numpy
import torch
from PIL import Image
from sklearn.metrics import roc_auc_score
from torch import Tensor, nn
from torch.nn import functional

THUMBNAIL_AREA: int = 160 * 120
CELL_SIZE: int = 8
LOGIT_FACTOR: int = 2
CROP_SIZE: int = 96
BATCH_SIZE: int = 32
DRY_LABEL: int = 0
UNLOCATED_WATER_LABEL: int = 192
WATER_LABEL: int = 255
# Of a crop with UNLOCATED_WATER_LABEL, this share of the cells, those with the highest logits, counts as water.
UNLOCATED_WATER_SHARE: float = 0.3


class Source(NamedTuple):
    sampling_weight: float
    is_overhead: bool


class Layer(NamedTuple):
    input_count: int
    output_count: int
    stride: int
    dilation: int


class Example(NamedTuple):
    photo: Image.Image
    mask: Image.Image


SOURCES: dict[str, Source] = {
    "atlantis": Source(0.26, False),
    "floodnet": Source(0.2, True),
    "rsscn7": Source(0.22, True),
    "flood-area": Source(0.14, False),
    "opendronemap": Source(0.06, True),
    "intel": Source(0.06, False),
    "dubai": Source(0.04, True),
    "camvid": Source(0.02, False),
}

# 3x3 convolutions. All but the last have a ReLU, and add their input if it has the shape of their output.
LAYERS: list[Layer] = [
    Layer(4, 16, 2, 1),
    Layer(16, 32, 2, 1),
    Layer(32, 32, 1, 1),
    Layer(32, 64, 2, 1),
    Layer(64, 64, 1, 1),
    Layer(64, 64, 1, 2),
    Layer(64, 64, 1, 3),
    Layer(64, 1, 1, 1),
]


def compute_features(rgb: Tensor) -> Tensor:
    """Maps RGB from 0 to 1 to luma, two chroma channels and texture, as compute_features in water.c does."""
    red, green, blue = rgb.split(1, dim=1)
    luma = 0.299 * red + 0.587 * green + 0.114 * blue
    padded = functional.pad(luma, (0, 1, 0, 1), mode="replicate")
    gradient = (padded[..., 1:, :-1] - luma).abs() + (padded[..., :-1, 1:] - luma).abs()
    features = [4 * luma - 2, 16 * (blue - luma) / 1.772, 16 * (red - luma) / 1.402, 8 * (gradient + 0.002).sqrt().sqrt() - 4]
    return torch.cat(features, dim=1).contiguous(memory_format=torch.channels_last)


class Network(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.convolutions = nn.ModuleList(
            nn.Conv2d(layer.input_count, layer.output_count, 3, layer.stride, layer.dilation, layer.dilation) for layer in LAYERS
        )
        self.normalizations = nn.ModuleList(nn.BatchNorm2d(layer.output_count) for layer in LAYERS[:-1])

    def forward(self, values: Tensor) -> Tensor:
        for convolution, normalization in zip(self.convolutions, self.normalizations):
            output = normalization(convolution(values)).relu()
            values = output + values if output.shape == values.shape else output
        return self.convolutions[-1](values)


def load_examples(directory: Path) -> list[Example]:
    return [Example(Image.open(path).convert("RGB"), Image.open(path.with_suffix(".png")).convert("L")) for path in sorted(directory.glob("*.jpg"))]


def crop_randomly(example: Example, is_overhead: bool) -> Example:
    width, height = example.photo.size
    unzoomed_side = CROP_SIZE * math.sqrt(width * height / THUMBNAIL_AREA)
    # A small crop could miss water whose location is unknown.
    min_log_scale = 0 if example.mask.getpixel((0, 0)) == UNLOCATED_WATER_LABEL else -0.9 if is_overhead else -0.5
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


def stack_examples(examples: list[Example]) -> tuple[Tensor, Tensor]:
    photos = torch.from_numpy(numpy.stack([example.photo for example in examples])).permute(0, 3, 1, 2).contiguous()
    return photos / 255, torch.from_numpy(numpy.stack([example.mask for example in examples])).unsqueeze(1)


def jitter_colours(rgb: Tensor) -> Tensor:
    def draw_factors(deviation: float, channel_count: int = 1) -> Tensor:
        return (deviation * torch.randn(len(rgb), channel_count, 1, 1)).exp()

    grey = rgb.mean(dim=1, keepdim=True)
    rgb = torch.lerp(grey, rgb, draw_factors(0.25))
    rgb = torch.lerp(grey.mean(dim=(2, 3), keepdim=True), rgb, draw_factors(0.2))
    return (rgb * (draw_factors(0.18) * draw_factors(0.035, 3))).clamp(0, 1)


def compute_loss(logits: Tensor, masks: Tensor) -> Tensor:
    dry_shares, water_shares, unlocated_shares = (
        functional.avg_pool2d((masks == label).float(), CELL_SIZE) for label in (DRY_LABEL, WATER_LABEL, UNLOCATED_WATER_LABEL)
    )
    thresholds = logits.detach().flatten(1).quantile(1 - UNLOCATED_WATER_SHARE, dim=1).view(-1, 1, 1, 1)
    water_shares += unlocated_shares * (logits >= thresholds)
    return -(water_shares * functional.logsigmoid(logits) + dry_shares * functional.logsigmoid(-logits)).mean()


def train_network(data_directory: Path, step_count: int) -> Network:
    examples = {name: load_examples(data_directory / "training" / name) for name in SOURCES}
    network = Network().to(memory_format=torch.channels_last)
    optimizer = torch.optim.AdamW(network.parameters(), weight_decay=0.05, fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.006, total_steps=step_count, pct_start=0.1)
    for step in range(step_count):
        names = random.choices(list(SOURCES), [source.sampling_weight for source in SOURCES.values()], k=BATCH_SIZE)
        rgb, masks = stack_examples([crop_randomly(random.choice(examples[name]), SOURCES[name].is_overhead) for name in names])
        features = compute_features(jitter_colours(rgb))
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


def estimate_water_fraction(network: Network, example: Example) -> float:
    scale = math.sqrt(THUMBNAIL_AREA / (example.photo.width * example.photo.height))
    width, height = (CELL_SIZE * round(side * scale / CELL_SIZE) for side in example.photo.size)
    rgb, _ = stack_examples([Example(example.photo.resize((width, height), Image.Resampling.BOX), example.mask)])
    return (LOGIT_FACTOR * network(compute_features(rgb))).sigmoid().mean().item()


def print_validation(network: Network, data_directory: Path) -> None:
    for directory in sorted((data_directory / "validation").iterdir()):
        examples = load_examples(directory)
        actual = numpy.array([estimate_water_fraction(network, example) for example in examples])
        expected = numpy.array([(numpy.asarray(example.mask) >= UNLOCATED_WATER_LABEL).mean() for example in examples])
        is_wet, is_dry = expected > 0.05, expected < 0.005
        is_scored = is_wet | is_dry
        auc = roc_auc_score(is_wet[is_scored], actual[is_scored]) if is_wet.any() and is_dry.any() else math.nan
        print(f"{directory.name}: {is_wet.sum()} wet, {is_dry.sum()} dry, AUC {auc:.3f}")


def format_header(network: Network) -> str:
    lines = ["// Code generated by training/train.py. DO NOT EDIT.", "static const struct layer layers[] = {"]
    convolutions = [*map(nn.utils.fuse_conv_bn_eval, network.convolutions, network.normalizations), network.convolutions[-1]]
    for layer, convolution in zip(LAYERS, convolutions):
        weights = convolution.weight.permute(0, 2, 3, 1).flatten(1)
        scales = weights.abs().amax(dim=1) / 127
        lines.append("{%d, %d, %d, %d," % layer)
        for values in (scales, convolution.bias):
            lines.append("(const float[]){" + ",".join(f"{value:.5e}f" for value in values.tolist()) + "},")
        lines.append("(const int8_t[]){")
        lines += [",".join(map(str, row)) + "," for row in (weights / scales[:, None]).round().int().tolist()]
        lines.append("}},")
    return "\n".join([*lines, "};", ""])


def main() -> None:
    data_directory, step_count, output_header = Path(sys.argv[1]), int(sys.argv[2]), Path(sys.argv[3])
    random.seed(1)
    torch.manual_seed(1)
    network = train_network(data_directory, step_count)
    with torch.no_grad():
        output_header.write_text(format_header(network))
        print_validation(network, data_directory)


if __name__ == "__main__":
    main()
