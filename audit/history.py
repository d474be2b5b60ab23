"""The entries of a history and their JSON Lines format. All times are Unix seconds."""

import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import get_args

FORMAT_VERSION = 1
CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Return Unix time from the monotonic clock, so that a clock step cannot reorder calls."""
    return CLOCK_OFFSET + time.monotonic()


@dataclass
class Call:
    """One request about a job. operation is put, get, output, description, or list for one entry of a listing."""

    operation: str
    job_id: str
    endpoint: str
    start: float
    end: float = 0
    status: int = 0
    is_final: bool = False
    is_poll: bool = False
    is_streamed: bool = False
    submitted_spec: str = ""
    expected_result: str = ""
    submitted_file: str = ""
    error_code: str = ""
    error_message: str = ""
    format_error: str = ""
    spec: str = ""
    result: str = ""
    outcome_sha256: str = ""
    execution_id: str = ""
    origin: str = ""
    origin_file: str = ""
    cpu_ms: int = 0
    described_state: str = ""
    group: list[str] = field(default_factory=list)
    stored_by: list[str] = field(default_factory=list)


@dataclass
class Listing:
    """A listing that reached its last page."""

    prefix: str
    start: float
    end: float
    job_ids: list[str]
    endpoints: list[str] = field(default_factory=list)


@dataclass
class SheetCall:
    """One request about a sheet with a single row. role is count, rival, delivery or correction, or the decision replacement or withdrawal."""

    site: str
    role: str
    quantity: int
    endpoint: str
    start: float
    end: float = 0
    status: int = 0
    state: str = ""
    sheet_id: str = ""
    reason: str = ""


@dataclass
class SumCall:
    """An answer to GET /v1/sum, with the totals by site."""

    endpoint: str
    start: float
    end: float
    totals: dict[str, int]
    undecided_sites: list[str]
    has_all_shards: bool
    is_final: bool
    # The sum reports unreachable devices, or sheets in its own node's outbox.
    has_outbox_warning: bool = True


@dataclass
class SharedAccess:
    """operation is publish, or job for a job on the name. is_correct says whether the answer matches the content of digest."""

    operation: str
    name: str
    endpoint: str
    start: float
    end: float = 0
    status: int = 0
    digest: str = ""
    version: int = 0
    error_code: str = ""
    is_correct: bool = True
    # The contents that a publication was allowed to overwrite.
    seen_digests: list[str] = field(default_factory=list)


@dataclass
class ClosureCall:
    """operation is add or reopen. state is that of the answer: active, queued or reopened, or empty after a failure."""

    cell: int
    operation: str
    endpoint: str
    start: float
    end: float = 0
    state: str = ""


@dataclass
class RouteCall:
    """A committed route. failure is the outcome of one that has not exited with 0."""

    endpoint: str
    start: float
    end: float = 0
    avoided_cells: list[int] = field(default_factory=list)
    failure: str = ""
    is_final: bool = False


@dataclass
class Fault:
    """audit/README.md defines the kinds that the checker interprets, and their fields."""

    kind: str
    start: float
    end: float
    endpoints: list[str] = field(default_factory=list)


@dataclass
class Fork:
    """A second history that no device could avoid, on the smaller side's endpoints, until they have left it."""

    start: float
    end: float
    endpoints: list[str]
    # The endpoints of both sides whose status had has_fork at end, and the superseded IDs of each node that rejoined.
    reporting_endpoints: list[str]
    listed_ids: dict[str, list[str]]
    # The time by which every endpoint had left the second history, which precedes the merge of its jobs.
    move_time: float | None = None

    def includes_answer(self, endpoint: str, start: float, end: float) -> bool:
        return endpoint in self.endpoints and start < (self.move_time or self.end) and self.start < end


@dataclass
class ExecutionCount:
    """Sandbox runs and saved jobs in a period without faults."""

    execution_count: int
    job_count: int


@dataclass
class HealthCheck:
    """An observation of the nodes. problem is empty if they were healthy."""

    time: float
    subject: str
    problem: str = ""


Entry = Call | Listing | SheetCall | SumCall | SharedAccess | ClosureCall | RouteCall | Fault | Fork | ExecutionCount | HealthCheck
ENTRY_TYPES: dict[str, type[Entry]] = {entry_type.__name__: entry_type for entry_type in get_args(Entry)}


class HistoryWriter:
    def __init__(self, path: Path) -> None:
        self.file = path.open("x", encoding="utf-8", buffering=1)
        print(json.dumps({"version": FORMAT_VERSION}), file=self.file)

    def append(self, entry: Entry) -> None:
        self.file.write(json.dumps({"type": type(entry).__name__, **vars(entry)}) + "\n")


def read_history(path: Path) -> list[Entry]:
    with path.open(encoding="utf-8") as file:
        header = json.loads(file.readline())
        if header != {"version": FORMAT_VERSION}:
            raise ValueError(f"{path}: header is {header}, expected version {FORMAT_VERSION}")
        return [ENTRY_TYPES[fields.pop("type")](**fields) for fields in map(json.loads, file)]


def read_faults(path: Path) -> list[Entry]:
    return [Fault(**json.loads(line)) for line in path.read_text(encoding="utf-8").splitlines() if line.strip()]
