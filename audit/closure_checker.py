"""Checks the routes of a history against its closures."""

import math
from collections import defaultdict

from .crew_checker import Cases, CrewChecker
from .history import ClosureCall, Entry, RouteCall


class ClosureChecker:
    def __init__(self, entries: list[Entry], crews: CrewChecker) -> None:
        self.crews = crews
        self.routes = [entry for entry in entries if isinstance(entry, RouteCall)]
        self.calls_by_cell: dict[int, list[ClosureCall]] = defaultdict(list)
        for entry in entries:
            if isinstance(entry, ClosureCall):
                self.calls_by_cell[entry.cell].append(entry)

    def get_effect_time(self, call: ClosureCall) -> float:
        """Return from when every route must obey call, or infinity if its answer promises nothing."""
        if call.state == "queued":
            return self.crews.get_delivery_deadline(call)
        fork = self.crews.find_fork(call)
        return math.inf if not call.state else max(call.end, fork.end) if fork else call.end

    def check_cell(self, route: RouteCall, cell: int, effect_times: dict[int, float]) -> str | None:
        calls = [call for call in self.calls_by_cell.get(cell, []) if call.start < route.end]
        started = {call.operation for call in calls}
        effective = {call.operation for call in calls if effect_times[id(call)] < route.start and not self.crews.find_fork(route)}
        may_be_closed, may_be_open = "add" in started and "reopen" not in effective, "add" not in effective or "reopen" in started
        is_valid, verb = (may_be_closed, "avoids") if cell in route.avoided_cells else (may_be_open, "crosses")
        return None if is_valid else f"the route at {route.endpoint}, {route.start:.3f} {verb} cell {cell} after {calls}"

    def check_routes(self) -> Cases:
        effect_times = {id(call): self.get_effect_time(call) for calls in self.calls_by_cell.values() for call in calls}
        for route in self.routes:
            if route.failure:
                yield f"the route at {route.endpoint}, {route.start:.3f} has failed: {route.failure}"
            else:
                yield from (self.check_cell(route, cell, effect_times) for cell in sorted({*self.calls_by_cell, *route.avoided_cells}))
        if self.calls_by_cell:
            yield None if any(route.is_final for route in self.routes) else "no final route was returned"
