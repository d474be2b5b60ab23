"""Reports and reopens closures on a map whose routes reveal them, and records each request.

The map is a row of cells. Each has a direct road and a detour, so a route shows exactly which direct roads it found closed.
"""

import asyncio
import base64
import json
import random
from urllib.parse import urlencode

from .crews import RESPONSE_TIMEOUT_S, Crews
from .history import ClosureCall, RouteCall, get_time
from .recorder import MAX_SUBMIT_ATTEMPTS, READ_BACK_TIMEOUT_S, RETRY_DELAY_S

MAP_NAME = "cells"
CELL_COUNT = 600
CLIENTS_PER_SECOND = 1
# In degrees. A cell is about 550 m wide.
LATITUDE, FIRST_LONGITUDE, CELL_WIDTH = 1.0, 30.0, 0.005


def get_position(offset: float, latitude: float = LATITUDE) -> list[float]:
    """Return the GeoJSON position that is offset cells east of the start."""
    return [round(FIRST_LONGITUDE + offset * CELL_WIDTH, 6), latitude]


def format_position(offset: float) -> str:
    longitude, latitude = get_position(offset)
    return f"{latitude},{longitude}"


def create_map() -> bytes:
    direct_roads = [[get_position(cell), get_position(cell + 1)] for cell in range(CELL_COUNT)]
    detours = [[start, get_position(cell + 0.5, LATITUDE + CELL_WIDTH), end] for cell, (start, end) in enumerate(direct_roads)]
    geometries = [{"type": "LineString", "coordinates": line} for line in direct_roads + detours]
    features = [{"type": "Feature", "properties": {"highway": "primary"}, "geometry": geometry} for geometry in geometries]
    return json.dumps({"type": "FeatureCollection", "features": features}).encode()


def list_avoided_cells(route: bytes) -> list[int]:
    positions = json.loads(route)["features"][0]["geometry"]["coordinates"]
    return [int((longitude - FIRST_LONGITUDE) / CELL_WIDTH) for longitude, latitude in positions if latitude > LATITUDE + CELL_WIDTH / 2]


class Drivers:
    def __init__(self, crews: Crews, seed: int) -> None:
        self.crews, self.recorder = crews, crews.recorder
        self.generator = random.Random(seed)
        self.unused_cells = list(range(CELL_COUNT))

    async def publish_map(self) -> None:
        endpoint = self.recorder.choose_endpoint()
        response = await self.recorder.send(endpoint, "PUT", f"/v1/shared/{MAP_NAME}?role=roads", create_map(), RESPONSE_TIMEOUT_S)
        if response.status != 200:
            raise RuntimeError(f"PUT /v1/shared/{MAP_NAME} on {endpoint} gave {response} before any fault")

    async def add_closure(self, cell: int, is_queued: bool) -> str:
        """Repeat one report through several nodes, and return its ID if it is active."""
        query = urlencode({"position": format_position(cell + 0.5), "request_id": f"{self.recorder.prefix}{cell}", "queue": str(is_queued).lower()})
        for attempt in range(MAX_SUBMIT_ATTEMPTS):
            call = ClosureCall(cell, "add", self.recorder.choose_endpoint(), get_time())
            status, closure = await self.crews.send(call.endpoint, "POST", f"/v1/closures?{query}")
            call.end, call.state = get_time(), closure.get("state", "")
            self.recorder.history.append(call)
            if status == 200 or self.recorder.is_stopping:
                break
            await asyncio.sleep(RETRY_DELAY_S * attempt)
        return str(closure["id"]) if call.state == "active" else ""

    async def reopen_closure(self, cell: int, closure_id: str) -> None:
        call = ClosureCall(cell, "reopen", self.recorder.choose_endpoint(), get_time())
        response = await self.recorder.send(call.endpoint, "POST", "/v1/closures/reopenings?" + urlencode({"id": closure_id}))
        call.end, call.state = get_time(), "reopened" if response.status == 204 else ""
        self.recorder.history.append(call)

    async def report_cell(self) -> None:
        """Close a new cell, and sometimes reopen it. A route follows each answer directly, when a stale one is most likely."""
        if not self.unused_cells:
            return
        cell, kind = self.unused_cells.pop(), self.generator.choice(["closed", "closed", "queued", "reopened"])
        closure_id = await self.add_closure(cell, kind == "queued")
        if closure_id and kind == "reopened":
            await asyncio.sleep(self.generator.uniform(0, 5))
            await self.reopen_closure(cell, closure_id)
        await self.plan_route()

    async def plan_route(self) -> bool:
        """Record a route along the whole map, and report whether one was returned."""
        call = RouteCall(self.recorder.choose_endpoint(), get_time(), is_final=self.recorder.is_stopping)
        arguments = [f"--from={format_position(0)}", f"--to={format_position(CELL_COUNT)}"]
        query = urlencode({"program": "route", "shared": MAP_NAME, "arg": arguments, "wait": "20s"}, doseq=True)
        status, job = await self.crews.send(call.endpoint, "POST", f"/v1/jobs?{query}")
        if status != 200:
            return False
        call.end, outcome = get_time(), job["outcome"]
        if outcome["kind"] == "result" and outcome["exit_code"] == 0:
            call.avoided_cells = list_avoided_cells(base64.b64decode(outcome["output"]))
        else:
            call.failure = json.dumps(outcome)
        self.recorder.history.append(call)
        return True

    async def generate_load(self) -> None:
        """Start clients until cancelled."""
        while True:
            await asyncio.sleep(self.generator.expovariate(CLIENTS_PER_SECOND))
            self.recorder.start_client(self.generator.choice([self.report_cell, self.report_cell, self.plan_route])())

    async def plan_final_route(self) -> None:
        deadline = get_time() + READ_BACK_TIMEOUT_S
        while not await self.plan_route() and get_time() < deadline:
            await asyncio.sleep(RETRY_DELAY_S)
