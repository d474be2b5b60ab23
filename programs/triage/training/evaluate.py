"""Prints the AUC of the triage module in CERES_BINARY on each held-out source, and its difference from PyTorch.

Usage: evaluate.py DATA_DIRECTORY CHECKPOINT CERES_BINARY
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy
from PIL import Image
from sklearn.metrics import roc_auc_score
from sklearn.utils import resample

from network import Network, estimate_water_fraction, load_network
from prepare import WATER_LABEL

BOOTSTRAP_COUNT: int = 1000
PROCESS_COUNT: int = 4


def run_triage(ceres_binary: Path, photo_path: Path) -> float | None:
    return json.loads(subprocess.run([ceres_binary, "check", "triage", photo_path], capture_output=True, check=True).stdout)["water_fraction"]


def evaluate_source(source_directory: Path, network: Network, ceres_binary: Path) -> None:
    photo_paths = sorted(source_directory.glob("*.jpg"))
    labels = [Image.open(path.with_suffix(".png")).getpixel((0, 0)) == WATER_LABEL for path in photo_paths]
    with ThreadPoolExecutor(PROCESS_COUNT) as executor:
        fractions = list(executor.map(partial(run_triage, ceres_binary), photo_paths))
    # A greyscale photo has no water_fraction, and ranks last.
    scores = [fraction or 0 for fraction in fractions]
    bootstrap_aucs = [roc_auc_score(*resample(labels, scores, stratify=labels, random_state=seed)) for seed in range(BOOTSTRAP_COUNT)]
    lower_bound, upper_bound = numpy.quantile(bootstrap_aucs, [0.025, 0.975])
    differences = [abs(fraction - estimate_water_fraction(network, path)) for fraction, path in zip(fractions, photo_paths) if fraction is not None]
    print(
        f"{source_directory.name}: {sum(labels)} wet, {labels.count(False)} dry, {fractions.count(None)} of them greyscale;",
        f"AUC {roc_auc_score(labels, scores):.3f} ({lower_bound:.3f} to {upper_bound:.3f});",
        f"difference from PyTorch {numpy.mean(differences):.4f} on average, {max(differences):.4f} at most",
        flush=True,
    )


def main() -> None:
    data_directory, checkpoint_path, ceres_binary = (Path(argument).resolve() for argument in sys.argv[1:])
    network = load_network(checkpoint_path)
    for source_directory in sorted((data_directory / "held-out").iterdir()):
        evaluate_source(source_directory, network, ceres_binary)


if __name__ == "__main__":
    main()
