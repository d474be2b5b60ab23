"""Converts the photos that splits/ lists to DATA_DIRECTORY/SPLIT/SOURCE/INDEX.jpg, each with a mask INDEX.png.

Usage: prepare.py CLONE_DIRECTORY DATA_DIRECTORY

CLONE_DIRECTORY/SOURCE is a checkout of the commit in clones.csv.
"""

import csv
import re
import shutil
import sys
from collections import defaultdict
from pathlib import Path

import numpy
from PIL import Image, ImageDraw, ImageFilter, ImageOps

SPLIT_DIRECTORY: Path = Path(__file__).parent / "splits"
DRY_LABEL: int = 0
# Dry grass or road, which train.py may repaint.
GROUND_LABEL: int = 64
UNKNOWN_LABEL: int = 128
WATER_LABEL: int = 255
MAX_SIDE: int = 640
# The keys are Flickr's licence IDs.
PERMITTED_LICENCES: dict[str, str] = {"4": "CC BY 2.0", "8": "US government work"}
# The label for each grey level of a source's masks; other levels are dry.
MASK_LABELS: dict[str, dict[int, int]] = {
    # Flooded road, water, pool, dry road and grass.
    "floodnet": {3: WATER_LABEL, 5: WATER_LABEL, 8: WATER_LABEL, 4: GROUND_LABEL, 9: GROUND_LABEL},
    "dubai": {171: WATER_LABEL},
    "flood-area": dict.fromkeys(range(128, 256), WATER_LABEL),
}


def check_flickr_licences(clone: Path, rows: list[dict[str, str]]) -> None:
    licences: defaultdict[str, set[str]] = defaultdict(set)
    for path in clone.glob("adk/dataset/*/*/flickr.json"):
        # Some of these files are not valid JSON.
        for photo_id, licence_id in re.findall(r'"id": "(\d+)"[^{}]*?"license": "?(\d+)', path.read_text()):
            licences[photo_id].add(licence_id)
    for row in rows:
        licence_ids = licences[Path(row["photo"]).stem]
        if {PERMITTED_LICENCES.get(licence_id) for licence_id in licence_ids} != {row["licence"]}:
            sys.exit(f"{row['photo']} has the licence IDs {sorted(licence_ids)}; expected only that of {row['licence']} in {PERMITTED_LICENCES}")


def draw_mask(polygons: str) -> Image.Image:
    """Fills polygons, whose X:Y vertices are in tenths of the photo. Within 0.04 of an edge, the label is unknown."""
    mask = Image.new("L", (100, 100), DRY_LABEL)
    for polygon in polygons.split(";"):
        ImageDraw.Draw(mask).polygon([10 * int(coordinate) for coordinate in re.split("[ :]", polygon)], WATER_LABEL)
    eroded, dilated = (numpy.asarray(mask.filter(rank_filter(9))) for rank_filter in (ImageFilter.MinFilter, ImageFilter.MaxFilter))
    return Image.fromarray(numpy.where(eroded == dilated, eroded, UNKNOWN_LABEL))


def make_mask(clone: Path, label: str) -> Image.Image:
    if label in ("dry", "wet"):
        return Image.new("L", (1, 1), DRY_LABEL if label == "dry" else WATER_LABEL)
    if label.endswith(".png"):
        return Image.open(clone / label).convert("L").point(lambda level: MASK_LABELS[clone.name].get(level, DRY_LABEL))
    return draw_mask(label)


def write_example(photo_path: Path, mask: Image.Image, output_path: Path, is_held_out: bool) -> None:
    photo = Image.open(photo_path)
    if is_held_out and photo.format in ("JPEG", "MPO"):
        shutil.copyfile(photo_path, output_path)
    else:
        photo.thumbnail((MAX_SIDE, MAX_SIDE))
        upright = ImageOps.exif_transpose(photo).convert("RGB")
        upright.save(output_path, quality=92)
        mask = mask.resize(upright.size, Image.Resampling.NEAREST)
    mask.save(output_path.with_suffix(".png"))


def prepare_source(list_path: Path, clone: Path, output_directory: Path) -> None:
    rows = list(csv.DictReader(list_path.read_text().splitlines()))
    if clone.name == "flickr":
        check_flickr_licences(clone, rows)
    output_directory.mkdir(parents=True)
    photo_count = 0
    for row in rows:
        photo_paths = sorted(clone.glob(row["photo"]))
        if not photo_paths:
            sys.exit(f"{clone} has no {row['photo']}; check out the commit in clones.csv")
        for photo_path in photo_paths:
            write_example(photo_path, make_mask(clone, row["label"]), output_directory / f"{photo_count:04}.jpg", list_path.parent.name == "held-out")
            photo_count += 1
    print(f"{output_directory}: {photo_count} photos")


def main() -> None:
    clone_directory, data_directory = map(Path, sys.argv[1:])
    for list_path in sorted(SPLIT_DIRECTORY.glob("*/*.csv")):
        prepare_source(list_path, clone_directory / list_path.stem, data_directory / list_path.parent.name / list_path.stem)


if __name__ == "__main__":
    main()
