"""Paints water and dry ground into crops, because few of the photos show a flood or farmland from the air."""

import colorsys
import math
import random
from typing import NamedTuple

import numpy
from PIL import Image

from prepare import DRY_LABEL, GROUND_LABEL, WATER_LABEL

CROP_SIZE: int = 96
CLEAR_WATER_PROBABILITY: float = 0.4
GROUND_COVER_WEIGHTS: dict[str, float] = {"water": 0.4, "soil": 0.3, "asphalt": 0.3}
GENERATOR: numpy.random.Generator = numpy.random.default_rng(1)


class Example(NamedTuple):
    photo: Image.Image
    mask: Image.Image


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


def draw_noise(column_count: int, row_count: int, size: int = CROP_SIZE) -> numpy.ndarray:
    values = GENERATOR.standard_normal((row_count, column_count), numpy.float32)
    return numpy.asarray(Image.fromarray(values).resize((size, size), Image.Resampling.BICUBIC))


def draw_flood_colour() -> numpy.ndarray:
    return numpy.array(colorsys.hsv_to_rgb(random.uniform(18, 48) / 360, random.uniform(0.04, 0.5), random.uniform(120, 235)))


def draw_vegetation_colour() -> numpy.ndarray:
    return numpy.array(colorsys.hsv_to_rgb(random.uniform(45, 140) / 360, random.uniform(0.15, 0.5), random.uniform(50, 150)))


def draw_flood_coverage(luma: numpy.ndarray) -> numpy.ndarray:
    """Returns each pixel's share below a water level in random terrain. Dark pixels, such as trees, lie higher."""
    size, foreshortening = 2 * CROP_SIZE, random.uniform(1, 2.5)
    terrain = random.uniform(0.05, 0.4) * draw_noise(50, 70, size)
    for amplitude, column_count in ((1, random.choice([2, 3, 5])), (random.uniform(0.2, 0.9), random.choice([10, 16, 26]))):
        terrain += amplitude * draw_noise(column_count, int(column_count * foreshortening), size)
    terrain -= random.uniform(0, 0.6) * ((luma - luma.mean()) / (luma.std() + 1)).repeat(2, axis=0).repeat(2, axis=1)
    is_flooded = terrain < numpy.quantile(terrain[::4, ::4], random.uniform(0.25, 0.9))
    return numpy.asarray(is_flooded.reshape(CROP_SIZE, 2, CROP_SIZE, 2).mean(axis=(1, 3)))


def add_haze(rgb: numpy.ndarray, max_share: float) -> numpy.ndarray:
    """Brightens the top, which an oblique view sees from farther away."""
    return numpy.asarray(rgb + (max_share * random.random() ** 2 * numpy.linspace(1, 0, CROP_SIZE))[:, None, None] * (220 - rgb))


def paint_flood(land: Example) -> Example:
    """Covers land with muddy water that has ripples, reflections and a ragged shore."""
    rgb, mask = numpy.array(land.photo, numpy.float32), numpy.array(land.mask)
    coverage = draw_flood_coverage(rgb.mean(axis=2))
    ripples = 1 + random.uniform(0, 0.08) * draw_noise(3, 5) + random.uniform(0, 0.03) * draw_noise(12, 30) + random.uniform(0, 0.03) * draw_noise(48, 96)
    reflections = 1 - random.uniform(0, 0.35) * numpy.roll(1 - coverage, random.randint(1, 3), axis=0)
    water = draw_flood_colour() * (ripples * reflections)[..., None] + random.uniform(0, 0.15) * (rgb - rgb.mean(axis=(0, 1)))
    rgb += coverage[..., None] * (add_haze(water, 0.64) - rgb)
    mask[coverage > 0.5] = WATER_LABEL
    return Example(Image.fromarray(add_haze(rgb, 0.36).clip(0, 255).astype(numpy.uint8)), Image.fromarray(mask))


def paint_fields(land: Example) -> Example:
    """Covers land with striped rectangles, which are as smooth as water but have straight edges."""
    rgb, mask = numpy.array(land.photo, numpy.float32), numpy.array(land.mask)
    mean_angle = random.uniform(0, math.pi)
    for _ in range(random.randint(2, 10)):
        rows, columns = (indexes - random.uniform(0, CROP_SIZE) for indexes in numpy.indices((CROP_SIZE, CROP_SIZE)))
        angle = random.gauss(mean_angle, 0.1)
        across, along = rows * math.cos(angle) + columns * math.sin(angle), rows * math.sin(angle) - columns * math.cos(angle)
        coverage = (numpy.minimum(random.uniform(5, 45) - abs(across), random.uniform(15, 90) - abs(along)) / random.uniform(1, 2)).clip(0, 1)
        stripes = GENERATOR.standard_normal(4 * CROP_SIZE)[(across / random.uniform(1, 5)).astype(int)]
        texture = random.uniform(0, 4) * draw_noise(8, 8) + random.uniform(0.3, 3) * draw_noise(60, 60) + random.uniform(0, 5) * stripes
        colour = random.choice([draw_soil_colour, draw_asphalt_colour, draw_vegetation_colour])()
        rgb += coverage[..., None] * (colour + texture[..., None] - rgb)
        mask[coverage > 0.5] = DRY_LABEL
    return Example(Image.fromarray(rgb.clip(0, 255).astype(numpy.uint8)), Image.fromarray(mask))
