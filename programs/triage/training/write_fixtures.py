"""Writes synthetic photos and PyTorch's water_fraction of each, with which the Go tests compare water.c.

Usage: write_fixtures.py CHECKPOINT
"""

import json
import sys
from pathlib import Path

import numpy
from PIL import Image

from network import estimate_water_fraction, load_network

OUTPUT_DIRECTORY: Path = Path(__file__).parent / "../test/testdata/inference"
# Larger than a thumbnail, so that the rounding of Pillow's decoder averages out.
PHOTO_SIZES: list[tuple[int, int]] = [(480, 360), (360, 480), (400, 400), (512, 288), (431, 317), (800, 200)]


def draw_noise(size: tuple[int, int], generator: numpy.random.Generator) -> Image.Image:
    """Returns smooth colours with fine noise in some areas."""

    def draw_layer(side: int) -> numpy.ndarray:
        return numpy.asarray(Image.fromarray(generator.standard_normal((side, side), numpy.float32)).resize(size, Image.Resampling.BICUBIC))

    luma = 120 + 20 * draw_layer(4) + 15 * draw_layer(3).clip(0, 1) * draw_layer(60)
    return Image.fromarray(numpy.dstack([luma + 10 * draw_layer(3) for _ in range(3)]).clip(0, 255).astype(numpy.uint8))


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
            fraction = estimate_water_fraction(network, photo_path)
        fractions[photo_path.stem] = round(fraction, 4)
    (OUTPUT_DIRECTORY / "water_fractions.json").write_text(json.dumps(fractions, indent=2) + "\n")


if __name__ == "__main__":
    main()
