"""Usage: python3 -m audit.upgrade --help"""

import argparse
import functools
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .checks import Checker
from .devices import CheckError, Mesh, open_mesh
from .record import REFERENCE_RELEASE, RELEASES
from .scenarios import SCENARIOS, run_fixture, write_fixture
from .workload import Workload

REPOSITORY = Path(__file__).parents[2]
FIXTURE_DIRECTORY = Path(__file__).with_name("testdata")
MAX_PRINTED_VIOLATIONS = 12


def build_release(commit: str, release_directory: Path) -> Path:
    """Return the binary of a release, which is built from the repository's history unless release_directory has it."""
    binary = release_directory.resolve() / f"ceres-{commit}"
    if not binary.exists():
        with tempfile.TemporaryDirectory() as source_directory:
            archive = subprocess.run(["git", "-C", REPOSITORY, "archive", commit], check=True, stdout=subprocess.PIPE).stdout
            subprocess.run(["tar", "-x", "-C", source_directory], input=archive, check=True)
            subprocess.run(["go", "build", "-C", source_directory, "-o", binary, "./cmd/ceres"], check=True)
    return binary


def run_case(name: str, case: Callable[[Mesh], Checker], scratch_directory: Path) -> bool:
    """Print the verdict of one case, and keep its directory if it has failed."""
    start_time, directory = time.monotonic(), scratch_directory / name
    with open_mesh(directory, scratch_directory / "compiled") as mesh:
        try:
            checker = case(mesh)
            violations, summary = checker.violations, f"{checker.case_count} comparisons"
        except (CheckError, subprocess.TimeoutExpired) as error:
            violations, summary = [str(error)], "aborted"
    verdict = f"{len(violations)} VIOLATIONS, data and logs in {directory}" if violations else "held"
    print("\n  ".join([f"{name}: {verdict} ({summary}, {time.monotonic() - start_time:.0f} s)", *violations[:MAX_PRINTED_VIOLATIONS]]), flush=True)
    if not violations:
        shutil.rmtree(directory)
    return not violations


def create_workload(arguments: argparse.Namespace, commit: str, mesh: Mesh) -> Workload:
    return Workload(mesh, RELEASES[commit], build_release(REFERENCE_RELEASE, arguments.release_dir), arguments.seed)


def run_scenario(arguments: argparse.Namespace, commit: str, scenario: str, mesh: Mesh) -> Checker:
    return SCENARIOS[scenario](create_workload(arguments, commit, mesh), build_release(commit, arguments.release_dir), arguments.binary.resolve())


def list_cases(arguments: argparse.Namespace) -> dict[str, Callable[[Mesh], Checker]]:
    if arguments.command == "fixtures":
        paths = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))
        return {path.name: functools.partial(run_fixture, path=path, binary=arguments.binary.resolve()) for path in paths}
    for commit in {*arguments.releases, REFERENCE_RELEASE}:
        build_release(commit, arguments.release_dir)
    return {
        f"{commit}-{scenario}": functools.partial(run_scenario, arguments, commit, scenario)
        for scenario in arguments.scenarios
        for commit in arguments.releases
        if not scenario.startswith("full-disks") or RELEASES[commit].has_standby_copies
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit.upgrade", description="Check that the data of each release opens whole.")
    commands = parser.add_subparsers(dest="command", required=True)
    fixtures = commands.add_parser("fixtures", help="upgrade the archived meshes; needs no git history")
    releases = commands.add_parser("releases", help="run real meshes of the releases, and upgrade them")
    writer = commands.add_parser("write-fixture", help="archive a killed mesh of a release")
    for command in (fixtures, releases):
        command.add_argument("--binary", type=Path, required=True, help="the version under test")
        command.add_argument("--jobs", type=int, default=4, help="cases that run at once")
    for command in (releases, writer):
        command.add_argument("--release-dir", type=Path, default=REPOSITORY / "bin", help="has ceres-COMMIT, or gets it from the git history")
        command.add_argument("--seed", type=int, default=1, help="selects the sheets and decisions")
    releases.add_argument("--releases", nargs="+", choices=RELEASES, default=list(RELEASES))
    releases.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    writer.add_argument("release", choices=RELEASES)
    return parser.parse_args()


def main() -> int:
    arguments, scratch_directory = parse_arguments(), Path(tempfile.mkdtemp(prefix="ceres-upgrade-"))
    if arguments.command == "write-fixture":
        with open_mesh(scratch_directory / "mesh", scratch_directory / "compiled") as mesh:
            workload = create_workload(arguments, arguments.release, mesh)
            write_fixture(workload, build_release(arguments.release, arguments.release_dir), FIXTURE_DIRECTORY / f"{arguments.release}.tar.xz")
    else:
        cases = list_cases(arguments)
        with ThreadPoolExecutor(arguments.jobs) as pool:
            verdicts = list(pool.map(lambda name: run_case(name, cases[name], scratch_directory), cases))
        if not verdicts or not all(verdicts):
            return 1
    shutil.rmtree(scratch_directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
