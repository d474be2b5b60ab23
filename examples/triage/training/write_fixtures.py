"""Writes synthetic photos and PyTorch's water_fraction of each, with which the Go tests compare water.c.

Usage: write_fixtures.py CHECKPOINT
"""

import json
import sys
from pathlib import Path

import numpy
import torch
from PIL import Image, JpegImagePlugin

from network import compute_water_fraction, load_network

OUTPUT_DIRECTORY: Path = Path(__file__).parent / "../test/testdata/inference"
PHOTO_SIZES: list[tuple[int, int]] = [(480, 360), (360, 480), (400, 400), (512, 288), (431, 317), (800, 200)]


def draw_noise(size: tuple[int, int], generator: numpy.random.Generator) -> Image.Image:
    """Returns smooth colours with fine noise in some areas."""

    def draw_layer(side: int) -> numpy.ndarray:
        return numpy.asarray(Image.fromarray(generator.standard_normal((side, side), numpy.float32)).resize(size, Image.Resampling.BICUBIC))

    luma = 120 + 20 * draw_layer(4) + 15 * draw_layer(3).clip(0, 1) * draw_layer(60)
    return Image.fromarray(numpy.dstack([luma + 10 * draw_layer(3) for _ in range(3)]).clip(0, 255).astype(numpy.uint8))


def decode_without_rounding(photo_path: Path) -> numpy.ndarray:
    """Returns the RGB planes of a 4:4:4 JPEG. It recovers the DCT coefficients, because the texture feature would magnify Pillow's rounding to 8 bits."""
    photo = JpegImagePlugin.JpegImageFile(photo_path)
    photo.draft("YCbCr", photo.size)
    samples = numpy.pad(numpy.asarray(photo) - 128.0, ((0, -photo.height % 8), (0, -photo.width % 8), (0, 0)), "edge")
    blocks = samples.reshape(len(samples) // 8, 8, -1, 8, 3).transpose(0, 2, 4, 1, 3)
    basis = numpy.cos(numpy.outer(range(8), numpy.arange(8) + 0.5) * numpy.pi / 8)
    basis /= numpy.linalg.norm(basis, axis=1, keepdims=True)
    steps = numpy.reshape([photo.quantization[index] for index in (0, 1, 1)], (3, 8, 8))
    blocks = basis.T @ ((basis @ blocks @ basis.T / steps).round() * steps) @ basis
    luma, blue, red = blocks.transpose(2, 0, 3, 1, 4).reshape(3, len(samples), -1)[:, : photo.height, : photo.width]
    return (numpy.stack([luma + 1.402 * red, luma - 0.344136 * blue - 0.714136 * red, luma + 1.772 * blue]) + 128) / 255


def main() -> None:
    network = load_network(Path(sys.argv[1]))
    generator = numpy.random.default_rng(1)
    OUTPUT_DIRECTORY.mkdir(exist_ok=True)
    fractions: dict[str, float] = {}
    for width, height in PHOTO_SIZES:
        photo_path = OUTPUT_DIRECTORY / f"{width}x{height}.jpg"
        fraction = 0.0
        # Near 0 or 1, the sigmoid would hide an error in the logits.
        while not 0.25 < fraction < 0.75:
            draw_noise((width, height), generator).save(photo_path, quality=85, subsampling="4:4:4")
            fraction = compute_water_fraction(network, torch.from_numpy(decode_without_rounding(photo_path)[None]).float())
        fractions[photo_path.stem] = round(fraction, 4)
    (OUTPUT_DIRECTORY / "water_fractions.json").write_text(json.dumps(fractions, indent=2) + "\n")


if __name__ == "__main__":
    main()
