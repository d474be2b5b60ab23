#!/usr/bin/env python3
"""Times name lookups and routes through the API and the command, on a local mesh with field links.

Usage: time-routes.py CERES NODE_COUNT [MAP SOUTH,WEST,NORTH,EAST]

The trips are random within the bounds. Without MAP, the roads are a grid of 10,000 km and 147,000 edges.
A second name has a grid of 1.5 MB as text, from a plain `ceres publish`. The output has medians in milliseconds.
"""

import http.client
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlencode, urlsplit

TRIP_COUNT = 30
JUNCTION_SPACING_DEGREES = 0.00061


def write_grid(path: Path, side: int) -> list[float]:
    """Writes side by side junctions, with two bends between neighbours, and returns the bounds."""
    features = []
    for index in range(2 * side):
        line = []
        for step in range(3 * side - 2):
            across = (index // 2 + (random.uniform(-0.05, 0.05) if step % 3 else 0)) * JUNCTION_SPACING_DEGREES
            position = [round(step * JUNCTION_SPACING_DEGREES / 3, 6), round(across, 6)]
            line.append(position[::-1] if index % 2 else position)
        properties = {"highway": "residential", "name": f"Street {index}"}
        features.append({"type": "Feature", "properties": properties, "geometry": {"type": "LineString", "coordinates": line}})
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))
    return [0, 0, (side - 1) * JUNCTION_SPACING_DEGREES, (side - 1) * JUNCTION_SPACING_DEGREES]


def draw_trip(bounds: list[float]) -> list[str]:
    south, west, north, east = bounds
    stops = [f"--{end}={random.uniform(south, north):.6f},{random.uniform(west, east):.6f}" for end in ("from", "to")]
    return [*stops, "--profile=car", "--max-offset=1000"]


def measure_median(send_request: Callable[[], bool]) -> str:
    """Omits the first request, which fetches the map, and counts those without a result."""
    send_request()
    times, failure_count = [], 0
    for _ in range(TRIP_COUNT):
        start = time.perf_counter()
        failure_count += not send_request()
        times.append(1000 * (time.perf_counter() - start))
    return f"{statistics.median(times):.0f}" + (f" ({failure_count} without a route)" if failure_count else "")


def time_requests(ceres: str, node: dict[str, str], bounds_by_name: dict[str, list[float]]) -> None:
    connection = http.client.HTTPConnection(urlsplit(node["api"]).netloc)
    headers = {"Authorization": "Bearer " + (Path(node["data_dir"]) / "api-token").read_text().strip()}

    def call_api(method: str, path: str) -> bytes:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        body = response.read()
        if response.status != http.HTTPStatus.OK:
            sys.exit(f"{method} {path} returned {response.status}: {body!r}")
        return body

    print("lookup", measure_median(lambda: b"roads" in call_api("GET", "/v1/shared?name=roads")))
    for name, bounds in bounds_by_name.items():

        def route_by_api(name: str = name, bounds: list[float] = bounds) -> bool:
            query = urlencode({"program": "route", "shared": name, "arg": draw_trip(bounds), "wait": "30s"}, doseq=True)
            return bool(json.loads(call_api("POST", "/v1/jobs?" + query))["outcome"]["exit_code"] == 0)

        def route_by_command(name: str = name, bounds: list[float] = bounds) -> bool:
            command = [ceres, "run", "route", "--data-dir", node["data_dir"], "--shared", name, "--", *draw_trip(bounds)]
            return subprocess.run(command, capture_output=True, check=False).returncode == 0

        print(name, "api", measure_median(route_by_api), "command", measure_median(route_by_command))


def main() -> None:
    ceres, node_count, *given_map = sys.argv[1:]
    random.seed(1)
    cluster_command = [ceres, "cluster", "--nodes", node_count, "--workers", "1", "--emulate-link", "field", "--data-dir", "/dev/shm", "--json"]
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen(cluster_command, stdout=subprocess.PIPE) as cluster:
        try:
            roads, town = Path(given_map[0] if given_map else f"{directory}/roads.geojson"), Path(directory) / "town.geojson"
            bounds = [float(text) for text in given_map[1].split(",")] if given_map else write_grid(roads, 272)
            bounds_by_name = {"roads": bounds, "town": write_grid(town, 105)}
            assert cluster.stdout is not None
            publisher, *_, driver = json.loads(cluster.stdout.readline())["nodes"]
            for arguments in (["map", "import", str(roads)], ["publish", "town", str(town)]):
                subprocess.run([ceres, *arguments, "--data-dir", publisher["data_dir"]], check=True, stdout=subprocess.DEVNULL)
            time_requests(ceres, driver, bounds_by_name)
        finally:
            cluster.terminate()


if __name__ == "__main__":
    main()
