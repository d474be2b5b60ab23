"""One method for each operation of the HTTP API."""

import hashlib
import json
import secrets
import threading
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cache, lru_cache
from typing import Literal, NamedTuple, TypedDict, TypeVar, Unpack, cast

from . import models
from .errors import CeresError, IncompleteSumError, NodeError, UnreachableError
from .transport import Query, Request, Transport, format_duration, format_path, is_transient_error

# The node reads at least this many lines of a job stream while the client reads no answer.
MAX_STREAM_LINE_COUNT = 128
# It exceeds the longest wait of a line.
STREAM_TIMEOUT_SECONDS = 480

ROUTE_PROGRAM = "route"
CLOSURES_VARIABLE = "CERES_CLOSURES"

Model = TypeVar("Model")


@lru_cache(maxsize=4)
def compute_digest(module: bytes) -> str:
    return "sha256:" + hashlib.sha256(module).hexdigest()


def is_name(reference: str) -> bool:
    """The node explains an invalid digest."""
    return ":" not in reference


class MapOptions(TypedDict, total=False):
    """Answers to the questions of the check of a map."""

    ignore: Sequence[str]
    closes: Sequence[str]
    bbox: str


class ResolvedProgram(NamedTuple):
    digest: str
    install_module: Callable[[], str] | None
    """Stores the module on the node, and returns its digest."""


@dataclass(frozen=True)
class Submission:
    """A job to run. It counts once per `id`, which by default is derived from all fields but `file`."""

    program: bytes | str = field(repr=False)
    """A WASI module, which is uploaded if the node lacks it, a digest, or a built-in or published name."""
    input: bytes = field(default=b"", repr=False)
    id: str | None = None
    arguments: Sequence[str] = ()
    environment: Mapping[str, str] | None = None
    shared: Sequence[str] = ()
    """Published names or digests, whose content precedes `input` on stdin."""
    file: str | None = None
    """The file name that the job's origin records."""
    verify: bool = False
    """Commit only after two devices have had the same result."""
    closures: str | None = None
    """For a route: "off" to ignore the closures, or a version to fix them. The default is "latest"."""

    def select_closures(self) -> "Submission":
        """Moves `closures`, or the default of a route, into `environment`."""
        environment = dict(self.environment or {})
        if self.closures is not None:
            environment[CLOSURES_VARIABLE] = self.closures
        elif self.program == ROUTE_PROGRAM:
            environment.setdefault(CLOSURES_VARIABLE, "latest")
        return replace(self, environment=environment, closures=None)

    def uses_latest_closures(self) -> bool:
        return (self.environment or {}).get(CLOSURES_VARIABLE) == "latest"

    def make_request(self, collection: Literal["jobs", "outbox"]) -> Request:
        environment = self.environment or {}
        if any("=" in key for key in environment):
            raise ValueError("a key of environment has an equals sign")
        query: Query = {
            "program": self.program if isinstance(self.program, str) else compute_digest(self.program),
            "arg": self.arguments,
            "env": [f"{key}={value}" for key, value in environment.items()],
            "shared": self.shared,
            "file": self.file,
            "verify": self.verify,
        }
        if collection == "outbox":
            query = {**query, "request_id": secrets.token_hex(16)}
        if self.id is None:
            # The outbox resolves names later, and gives such a job a random ID.
            has_random_id = collection == "outbox" and (bool(self.shared) or self.uses_latest_closures())
            return Request("POST", f"/v1/{collection}", query, self.input, is_idempotent=not has_random_id)
        return Request("PUT", format_path(collection, self.id), query, self.input)


def has_map_answers(arguments: Sequence[str]) -> bool:
    """Answers apply only to text, so a route with any does not get the compiled form of published roads."""
    return any(argument.startswith(("--ignore=", "--closes=")) for argument in arguments)


def select_digest(file: models.SharedFile, *, is_compiled: bool) -> str:
    return file.get("compiled_digest", file["digest"]) if is_compiled else file["digest"]


def encode_json(value: Mapping[str, object]) -> bytes:
    return json.dumps(value).encode()


class Endpoints:
    """Each method returns the node's answer, or raises a `CeresError`."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._upload_lock = threading.Lock()
        self._upload_counts: Counter[str] = Counter()

    def _request_json(self, _model: type[Model], request: Request) -> Model:
        return cast(Model, json.loads(self._transport.send_request(request).content))

    def _find_published_files(self, names: Sequence[str]) -> list[models.SharedFile]:
        """Raises the error that a submission gets for a name that is not published."""
        try:
            return self.list_shared_files(*names) if names else []
        except NodeError as error:
            if error.code == "not_found":
                error.status, error.code = 422, "shared_missing"
            raise

    def _resolve_inputs(self, submission: Submission) -> Submission:
        """Fixes the digests and the closures, so that a retry has the same spec although a name is published again."""
        submission = submission.select_closures()
        files: dict[str, models.SharedFile] = {}
        if submission.uses_latest_closures():
            closures = self._request_json(models.ClosureList, Request("GET", "/v1/closures", {"brief": True}))
            submission = replace(submission, closures=closures["version"]).select_closures()
            files = {file["name"]: file for file in closures["roads"]}
        references = [submission.shared] if isinstance(submission.shared, str) else submission.shared
        files |= {file["name"]: file for file in self._find_published_files([name for name in references if is_name(name) and name not in files])}
        is_compiled = CLOSURES_VARIABLE in (submission.environment or {}) and not has_map_answers(submission.arguments)
        return replace(submission, shared=[select_digest(files[name], is_compiled=is_compiled) if name in files else name for name in references])

    def _resolve_builtin_program(self, name: str) -> ResolvedProgram:
        """Keeps `name` if the node is full, because a committed job needs no module."""
        try:
            digest = self._request_json(models.Program, Request("POST", "/v1/programs", {"builtin": name}, is_retried=False))["digest"]
        except CeresError as error:
            if isinstance(error, NodeError) and error.code == "disk_full":
                return ResolvedProgram(name, None)
            digest = self.install_builtin_program(name)
        return ResolvedProgram(digest, lambda: self.install_builtin_program(name))

    def _resolve_program(self, program: bytes | str) -> ResolvedProgram:
        if not isinstance(program, str):
            return ResolvedProgram(compute_digest(program), lambda: self.upload_program(program))
        if not is_name(program):
            return ResolvedProgram(program, None)
        if any(builtin["name"] == program for builtin in self.list_programs()):
            return self._resolve_builtin_program(program)
        [file] = self._find_published_files([program])
        if file["kind"] != "program":
            raise NodeError(400, "invalid_program", f"{program!r} is published as an input, not as a program", [])
        return ResolvedProgram(file["digest"], lambda: self.upload_program(self.read_shared_file(file["digest"])))

    def _send_with_program(self, model: type[Model], request: Request, program: ResolvedProgram) -> Model:
        """Installs a missing module, once for all concurrent calls, and repeats `request`."""
        upload_count = self._upload_counts[program.digest]
        try:
            return self._request_json(model, request)
        except NodeError as error:
            if error.code != "program_missing" or program.install_module is None:
                raise
        with self._upload_lock:
            if self._upload_counts[program.digest] == upload_count:
                program.install_module()
                self._upload_counts[program.digest] += 1
        return self._request_json(model, request)

    def _prepare_job(self, submission: Submission, *, phases: bool = False) -> Callable[[float], models.Job]:
        """Returns a function of wait_seconds that submits the same spec at each call."""
        program = self._resolve_program(submission.program)
        submission = self._resolve_inputs(submission)
        request = replace(submission, program=program.digest).make_request("jobs")
        query: Query = {**request.query, "phases": phases}
        return lambda wait_seconds: self._send_with_program(models.Job, replace(request, query=query, wait_seconds=wait_seconds), program)

    def _resolve_lines(self, lines: Sequence[models.StreamRequest]) -> list[models.StreamRequest]:
        """Keeps a name that the node refuses, so that only its lines get that answer."""

        @cache
        def resolve_name(name: str, *, is_program: bool = False, is_compiled: bool = False) -> str:
            try:
                if not is_program:
                    return select_digest(self._find_published_files([name])[0], is_compiled=is_compiled) if is_name(name) else name
                program = self._resolve_program(name)
                return program.install_module() if program.install_module else program.digest
            except NodeError as error:
                if is_transient_error(error):
                    raise
                return name

        resolved_lines = [line.copy() for line in lines]
        for line in resolved_lines:
            if "shared" in line:
                is_compiled = line.get("program") == ROUTE_PROGRAM and not has_map_answers(line.get("arguments", []))
                line["shared"] = [resolve_name(name, is_compiled=is_compiled) for name in line["shared"]]
            if "program" in line:
                line["program"] = resolve_name(line["program"], is_program=True)
        return resolved_lines

    def list_programs(self) -> list[models.BuiltinProgram]:
        return self._request_json(models.BuiltinProgramList, Request("GET", "/v1/programs"))["builtin"]

    def upload_program(self, module: bytes) -> str:
        """Stores a WASI module on the node, and returns its digest."""
        return self._request_json(models.Program, Request("POST", "/v1/programs", body=module))["digest"]

    def install_builtin_program(self, name: str) -> str:
        """Stores a built-in program on the node, and returns its digest."""
        return self._request_json(models.Program, Request("POST", "/v1/programs", {"builtin": name}))["digest"]

    def submit_job(self, submission: Submission, *, wait_seconds: float = 0, phases: bool = False) -> models.Job:
        """Returns once the job is committed, or is saved and `wait_seconds` have elapsed."""
        return self._prepare_job(submission, phases=phases)(wait_seconds)

    def submit_job_stream(self, lines: Sequence[models.StreamRequest]) -> list[models.StreamAnswer]:
        """Submits up to 128 small jobs in one request. Returns their answers in the order of `lines`, refusals included."""
        if len(lines) > MAX_STREAM_LINE_COUNT or any("cancel" in line for line in lines):
            raise ValueError(f"lines has {len(lines)} elements; expected at most {MAX_STREAM_LINE_COUNT}, and none with cancel")
        body = b"\n".join(map(encode_json, self._resolve_lines(lines)))
        request = Request("POST", "/v1/job-stream", body=body, timeout_seconds=STREAM_TIMEOUT_SECONDS)
        answers: list[models.StreamAnswer] = [json.loads(line) for line in self._transport.send_request(request).content.splitlines()]
        if len(answers) != len(lines):
            raise UnreachableError(f"the job stream ended after {len(answers)} of {len(lines)} answers")
        return sorted(answers, key=lambda answer: answer["line"])

    def get_job(self, job_id: str, *, wait_seconds: float = 0) -> models.Job:
        """Raises a `NodeError` with the code not_found only if the job was never saved, short of a recovery or a fork."""
        return self._request_json(models.Job, Request("GET", format_path("jobs", job_id), wait_seconds=wait_seconds))

    def _get_output(self, job_id: str) -> bytes:
        return self._transport.send_request(Request("GET", format_path("jobs", job_id, "/output"))).content

    def describe_job(self, job_id: str) -> models.Description:
        return self._request_json(models.Description, Request("GET", format_path("jobs", job_id, "/description")))

    def get_job_page(
        self,
        prefix: str = "",
        *,
        cursor: str | None = None,
        outputs: bool = False,
        records: bool = False,
        partial: bool = False,
        worker: str | None = None,
    ) -> models.JobPage:
        """With `partial`, shards that cannot answer are in failed_shards, and are no error. `worker` selects the commits of one device."""
        query: Query = {"prefix": prefix, "cursor": cursor, "outputs": outputs, "records": records, "partial": partial, "worker": worker}
        return self._request_json(models.JobPage, Request("GET", "/v1/jobs", query))

    def enqueue_job(self, submission: Submission) -> models.OutboxEntry:
        """Writes the job to the node's outbox. It is not saved until the mesh is available."""
        submission = submission.select_closures()
        program = self._resolve_program(submission.program)
        return self._send_with_program(models.OutboxEntry, replace(submission, program=program.digest).make_request("outbox"), program)

    def list_outbox(self) -> list[models.OutboxEntry]:
        return self._request_json(models.Outbox, Request("GET", "/v1/outbox"))["entries"]

    def remove_outbox_entry(self, job_id: str) -> None:
        self._transport.send_request(Request("DELETE", format_path("outbox", job_id), is_idempotent=False))

    def publish_file(
        self,
        name: str,
        content: bytes,
        *,
        file: str | None = None,
        role: models.SharedRole | None = None,
        replaces: Sequence[str] = (),
        **map_options: Unpack[MapOptions],
    ) -> models.SharedFile:
        """Makes `content` the latest version of `name`.

        Raises a `NodeError` with the code version_mismatch if that would overwrite content whose digest is not in `replaces`.
        The default is what this token has published or last read through this node.
        """
        query: Query = {**cast(Query, map_options), "file": file, "role": role, "replaces": replaces, "request_id": secrets.token_hex(16)}
        return self._request_json(models.SharedFile, Request("PUT", format_path("shared", name), query, content))

    def add_closure(
        self,
        closure: bytes | tuple[float, float],
        *,
        radius_metres: float = 0,
        note: str | None = None,
        file: str | None = None,
        queue: bool = False,
        **map_options: Unpack[MapOptions],
    ) -> models.Closure:
        """Reports a map in which every geometry blocks, or a (latitude, longitude). With `queue`, only the node's outbox gets it."""
        content, position = (closure, None) if isinstance(closure, bytes) else (b"", f"{closure[0]},{closure[1]}")
        query: Query = {**cast(Query, map_options), "position": position, "radius": str(radius_metres), "note": note, "file": file, "queue": queue}
        return self._request_json(models.Closure, Request("POST", "/v1/closures", {**query, "request_id": secrets.token_hex(16)}, content))

    def list_closures(self) -> models.ClosureList:
        """Returns the closures that a route gets now."""
        return self._request_json(models.ClosureList, Request("GET", "/v1/closures"))

    def list_photos(self, prefix: str = "") -> models.PhotoList:
        """Returns the results of triage whose job IDs start with `prefix`, as of a few seconds ago."""
        return self._request_json(models.PhotoList, Request("GET", "/v1/photos", {"prefix": prefix}))

    def reopen_closures(self, *closure_ids: str) -> None:
        """Ends these reports, and no others."""
        self._transport.send_request(Request("POST", "/v1/closures/reopenings", {"id": closure_ids}))

    def rebuild_closures(self) -> None:
        """Computes the closures anew from the stored reports, after a recovery has lost their index."""
        self._transport.send_request(Request("POST", "/v1/closures/rebuild"))

    def list_shared_files(self, *names: str) -> list[models.SharedFile]:
        """Without `names`, returns all files. Raises a `NodeError` with the code output_unavailable if one has a conflict."""
        listed = self._request_json(models.SharedFileList, Request("GET", "/v1/shared", {"name": names}))
        if conflicts := listed.get("conflicts"):
            raise NodeError(503, "output_unavailable", "\n".join(conflict["message"] for conflict in conflicts), [])
        return listed["files"]

    def read_shared_file(self, name_or_digest: str) -> bytes:
        return self._transport.send_request(Request("GET", format_path("shared", name_or_digest))).content

    def unpublish_file(self, name: str, *, replaces: Sequence[str] = ()) -> None:
        """`replaces` is as in `publish_file`. Without it, only a map must have been seen."""
        self._transport.send_request(Request("DELETE", format_path("shared", name), {"replaces": replaces, "request_id": secrets.token_hex(16)}))

    def send_sheet(self, content: bytes, *, wait_seconds: float = 30, queue: bool = False, **options: Unpack[models.SheetOptions]) -> models.Sheet:
        """Counts a stock sheet once. It is in the day's sum only if the returned state is counted."""
        query = {**cast(Query, options), "queue": queue, "token": secrets.token_hex(6)}  # all attempts are one event
        if not options.get("day") and not options.get("replaces") and "doubt" not in (today := self.get_today()):
            query["submitted_on"] = today["day"]  # for a retry after midnight
        return self._request_json(models.Sheet, Request("POST", "/v1/sheets", query, content, wait_seconds))

    def answer_questions(
        self,
        *answers: str,
        sheet_id: str | None = None,
        content: bytes = b"",
        seen: Sequence[str] = (),
        day: str | None = None,
        add: bool = False,
        recount: bool = False,
    ) -> models.Questionnaire:
        """Stores `answers`, each KEY=VALUE, and returns what tally then asks about a sent sheet or a file.

        Pass the `seen` of the questionnaire that they reply to, or they dispute a different earlier answer.
        With `recount`, the sheet is counted again once no question is open.
        """
        query: Query = {"sheet": sheet_id, "answer": answers, "seen": seen, "day": day, "add": add, "recount": recount}
        return self._request_json(models.Questionnaire, Request("POST", "/v1/questions", query, content, 20 if recount else 0))

    def get_sheet(self, sheet_id: str) -> models.Sheet:
        return self._request_json(models.Sheet, Request("GET", format_path("sheets", sheet_id)))

    def _decide_sheet(self, sheet_id: str, suffix: str, query: Query, decision_count: int | None) -> models.Sheet:
        """Names the sheet's state, by default the current one, so that a retry overrides no later decision."""
        if decision_count is None:
            decision_count = self.get_sheet(sheet_id).get("decision_count", 0)
        return self._request_json(models.Sheet, Request("PUT", format_path("sheets", sheet_id, suffix), {**query, "decision_count": str(decision_count)}))

    def confirm_sheet(self, sheet_id: str, *other_ids: str, question: str | None = None, decision_count: int | None = None) -> models.Sheet:
        """Counts an undecided sheet as it is. With `question`, it changes nothing if the open question is another one.

        A repetition changes nothing, so a sheet's next question needs `question` or `other_ids`.
        Like the other decisions, it fails if it would override one that followed the sheet's `decision_count`.
        """
        return self._decide_sheet(sheet_id, "/confirmation", {"other_id": other_ids, "question": question}, decision_count)

    def replace_sheets(self, sheet_id: str, *other_ids: str, other_sites: bool = False, decision_count: int | None = None) -> models.Sheet:
        """Counts `sheet_id` instead of `other_ids` at its own sites. With `other_sites`, all their totals leave the sum."""
        return self._decide_sheet(sheet_id, "/replacement", {"other_id": other_ids, "other_sites": other_sites or None}, decision_count)

    def withdraw_sheet(self, sheet_id: str, *, decision_count: int | None = None) -> models.Sheet:
        return self._decide_sheet(sheet_id, "/withdrawal", {}, decision_count)

    def assign_sheet(self, sheet_id: str, day: str, *, decision_count: int | None = None) -> models.Sheet:
        """`day` is YYYY-MM-DD, or "none" for no day's sum."""
        return self._decide_sheet(sheet_id, "/day", {"day": day}, decision_count)

    def undo_decision(self, sheet_id: str, decision_id: str) -> models.Sheet:
        return self._request_json(models.Sheet, Request("PUT", format_path("sheets", sheet_id, "/undo"), {"decision": decision_id}))

    def decide_sites(self, decision: models.SiteDecision) -> models.SiteDecision:
        """Generates a missing ID, so that a retry does not repeat the decision."""
        body = encode_json({"id": secrets.token_hex(8), **decision})
        return self._request_json(models.SiteDecision, Request("POST", "/v1/site-decisions", body=body))

    def list_names(self) -> models.Names:
        """Lists the sites, items and units of recent sheets."""
        return self._request_json(models.Names, Request("GET", "/v1/names"))

    def get_today(self) -> models.Today:
        return self._request_json(models.Today, Request("GET", "/v1/today"))

    def get_sum(self, day: str | None = None, *, prefix: str | None = None, allow_incomplete: bool = False) -> models.Sum:
        """Adds up the sheets of `day` (by default today) or under `prefix`. Raises `IncompleteSumError` if the totals may be wrong."""
        result = self._request_json(models.Sum, Request("GET", "/v1/sum", {"day": day, "prefix": prefix}))
        if not result["complete"] and not allow_incomplete:
            raise IncompleteSumError(result)
        return result

    def get_status(self) -> models.Status:
        return self._request_json(models.Status, Request("GET", "/v1/status"))

    def get_view(self) -> models.View:
        return self._request_json(models.View, Request("GET", "/v1/peers"))

    def get_overview(self) -> models.Overview:
        return self._request_json(models.Overview, Request("GET", "/v1/overview"))

    def get_activity(self) -> models.Activity:
        return self._request_json(models.Activity, Request("GET", "/v1/activity"))

    def get_metrics(self) -> str:
        """Returns Prometheus text."""
        return self._transport.send_request(Request("GET", "/metrics")).content.decode()

    def get_openapi_document(self) -> str:
        return self._transport.send_request(Request("GET", "/v1/openapi.yaml")).content.decode()

    def set_paused(self, is_paused: bool) -> None:
        """Stops or resumes the execution of jobs on this device."""
        self._transport.send_request(Request("PUT", "/v1/execution", body=encode_json({"paused": is_paused})))

    def create_sign_in(self, lifetime_seconds: float = 12 * 3600) -> models.SignIn:
        return self._request_json(models.SignIn, Request("POST", "/v1/sign-ins", {"lifetime": format_duration(lifetime_seconds)}))

    def get_policy(self) -> models.Policy:
        return self._request_json(models.Policy, Request("GET", "/v1/policy"))

    def change_policy(self, command: models.SignedCommand) -> models.Policy:
        """The caller signs `command`, because the standard library has no Ed25519."""
        return self._request_json(models.Policy, Request("POST", "/v1/policy/commands", body=encode_json(command), is_idempotent=False))

    def plan_recovery(self) -> models.RecoveryPlan:
        return self._request_json(models.RecoveryPlan, Request("GET", "/v1/recovery"))

    def recover_mesh(self, *abandoned_device_ids: str, force: bool = False) -> models.Policy:
        """Trusts restarted disks, and abandons the devices with the jobs that only they store. It cannot be undone."""
        body = encode_json({"abandon": abandoned_device_ids, "force": force})
        return self._request_json(models.Policy, Request("POST", "/v1/recovery", body=body, is_idempotent=False))

    def resize_field(self) -> models.Status:
        """Lowers the field size to the connected members."""
        return self._request_json(models.Status, Request("POST", "/v1/resize", is_idempotent=False))

    def reinstate_worker(self, device_id: str) -> None:
        """Lets a faulty worker run jobs again, after its repair."""
        self._transport.send_request(Request("DELETE", format_path("faulty-workers", device_id)))

    def leave_mesh(self) -> models.Status:
        """Removes this device from the mesh until its node restarts."""
        return self._request_json(models.Status, Request("POST", "/v1/leave", is_idempotent=False))

    def change_role(self, role: Literal["member", "attached"]) -> models.Status:
        """Leaves the mesh and returns in `role` under a new device ID, unless the node has that role."""
        return self._request_json(models.Status, Request("PUT", "/v1/role", body=encode_json({"role": role})))

    def set_drop_filter(self, *destinations: str) -> None:
        """For tests: the node sends nothing to these mesh addresses."""
        self._transport.send_request(Request("PUT", "/v1/faults/drop-filter", body=encode_json({"destinations": destinations})))
