# Code generated from openapi.yaml by "go test ./internal/api -run TestPythonModels -update-python-models". DO NOT EDIT.
"""The JSON objects of the HTTP API. A node of a later release may add keys and values."""

from typing import Literal, NotRequired, TypedDict


State = Literal["saved", "committed", "queued", "rejected"]


class ActivityRecent(TypedDict):
    age_s: int
    failure: NotRequired[str]
    """The whole reason why the job did not succeed, and so is not counted."""
    file: NotRequired[str]
    id: str
    latency_ms: float
    state: State
    """Only an outbox entry is queued or rejected."""


class ActivitySecond(TypedDict):
    accepted: int
    p50_ms: float
    p99_ms: float
    refused: int
    """With status 429 or 503."""


class Activity(TypedDict):
    recent: list[ActivityRecent]
    """Newest first, each with the state in which it was answered."""
    seconds: list[ActivitySecond]
    """Oldest first. The percentiles are at most 19% too high."""


class BuiltinProgram(TypedDict):
    description: str
    name: str
    size: NotRequired[int]
    """Of the module, which counts towards a job's 8 MiB."""


class BuiltinProgramList(TypedDict):
    builtin: list[BuiltinProgram]
    digests: NotRequired[dict[str, list[str]]]
    """By name, the digests of each program's module in this and all earlier releases."""


class Choice(TypedDict):
    answer: str
    """KEY=VALUE"""
    for_file: NotRequired[bool]
    """It holds only for this file, and not for its template."""
    text: str


class Origin(TypedDict):
    device_id: str
    device_name: NotRequired[str]
    file: NotRequired[str]
    time: str
    """By that device's clock."""


class Closure(TypedDict):
    bbox: list[float]
    """West, south, east and north in degrees."""
    blocked_roads: NotRequired[list[str]]
    """The first published roads that it blocked when it was reported."""
    id: str
    note: NotRequired[str]
    notices: NotRequired[list[str]]
    """Only in the answer to a report."""
    origin: NotRequired[Origin]
    """Who sent a committed or listed job. Jobs of earlier releases have none."""
    state: Literal["active", "queued", "reopened"]


SharedRole = Literal["data", "program", "roads", "closures"]


class SharedFile(TypedDict):
    compiled_digest: NotRequired[str]
    """For a road network as text, the digest of its compiled form. The name stands for that in a job of the built-in route, unless it has --ignore or --closes."""
    digest: str
    kind: Literal["input", "program"]
    name: str
    notices: NotRequired[list[str]]
    """Only in the answer to a publication."""
    origin: NotRequired[Origin]
    """Who sent a committed or listed job. Jobs of earlier releases have none."""
    role: SharedRole
    """What the content of a name must be. Every route gets the files with the role closures."""
    size: int
    version: int
    """Counts from 1. It is 0 for a repeated publication that a later one has replaced."""


class ClosureList(TypedDict):
    layers: list[SharedFile]
    """The published files with the role closures."""
    outdated: NotRequired[bool]
    """Only with the parameter recent."""
    problem: NotRequired[str]
    """Why no route can be planned now."""
    report_count: int
    """Of the active reports."""
    reports: list[Closure]
    """The active ones, oldest first, and then those in this node's outbox."""
    roads: list[SharedFile]
    """The published files with the role roads, so that one lookup resolves a route."""
    version: NotRequired[str]
    """The digest of a route's closures, or none. It is missing if there is a problem."""


class Content(TypedDict):
    digest: str
    size: int


class Phase(TypedDict):
    ms: float
    name: Literal["intake", "placement", "remote", "lease", "queue", "run", "write", "stragglers", "majority", "restart", "answer"]


class DescriptionDevice(TypedDict):
    activity: Literal["none", "waiting", "dispatched", "unplaced", "fetching", "queued", "running", "committing"]
    address: str
    device_id: str
    in_group: bool
    phases: NotRequired[list[Phase]]
    """Where a job's time went on one device."""
    record: Literal["none", "accepted", "saved", "done", "committed"]
    replied: bool
    voter: bool


class DescriptionLease(TypedDict):
    epoch: int
    granted_by: int
    holder: str
    remaining_ms: int
    round: int


DescriptionTakeover = TypedDict("DescriptionTakeover", {"age_ms": int, "from": str, "lapsed": bool, "seen_by": int, "to": str})


class Description(TypedDict):
    awaited_devices: list[str]
    devices: list[DescriptionDevice]
    """The group, then this device and the lease holder if they are outside it."""
    epoch: int
    failure: NotRequired[str]
    """The whole reason why the job did not succeed, and so is not counted."""
    group_since_epoch: int
    id: str
    lease: NotRequired[DescriptionLease]
    shard: int
    state: Literal["committed", "saved", "not_found", "unknown"]
    takeovers: list[DescriptionTakeover]
    """The changes of lease holder that the group's running processes remember, oldest first."""
    waits_for: str
    """What must happen next; empty for committed and not_found."""
    worker: NotRequired[str]


class DropFilter(TypedDict):
    destinations: list[str]


ErrorCode = Literal["invalid_request", "invalid_program", "unauthorized", "forbidden", "not_found", "unknown_path", "method_not_allowed", "spec_mismatch", "version_mismatch", "too_large", "program_missing", "shared_missing", "overloaded", "internal", "not_member", "no_majority", "shard_blocked", "timeout", "disk_full", "output_unavailable", "payload_lost", "outbox_full", "shutting_down"]


class ErrorDetail(TypedDict):
    awaited_devices: NotRequired[list[str]]
    code: ErrorCode
    message: str


class ErrorResponse(TypedDict):
    error: ErrorDetail


class Execution(TypedDict):
    paused: bool


class FaultyWorker(TypedDict):
    device_id: str
    job_id: str
    """The job of that result, which may have committed."""


Kind = Literal["result", "limit_exceeded"]


Limit = Literal["time", "memory", "output"]


class Outcome(TypedDict):
    cpu_ms: int
    execution_id: str
    """Unique to each run of the sandbox."""
    exit_code: int
    kind: Kind
    """A result has any exit code, or is a trap."""
    limit: NotRequired[Limit]
    output: NotRequired[str]
    """Base64. Present up to 64 KiB."""
    output_sha256: str
    output_size: int
    stderr: str
    """The last 4 KiB, with U+FFFD for invalid UTF-8."""
    verifier: NotRequired[str]
    """The second device with this result, if the spec has verify."""
    worker: str


class Receipt(TypedDict):
    epoch: int
    group: list[str]
    stored_by: list[str]


class Spec(TypedDict):
    arguments: NotRequired[list[str]]
    environment: NotRequired[dict[str, str]]
    input_sha256: str
    input_size: int
    program: str
    shared: NotRequired[list[Content]]
    verify: NotRequired[bool]


class Job(TypedDict):
    id: str
    origin: NotRequired[Origin]
    """Who sent a committed or listed job. Jobs of earlier releases have none."""
    outcome: NotRequired[Outcome]
    """Identical on every read from every device."""
    phases: NotRequired[list[Phase]]
    """Where a job's time went on one device."""
    receipt: NotRequired[Receipt]
    """stored_by is a majority of group."""
    spec: Spec
    state: State
    """Only an outbox entry is queued or rejected."""


class ShardFailure(TypedDict):
    awaited_devices: list[str]
    code: str
    """An error code."""
    merging: NotRequired[bool]
    """The shard has answered, but may lack jobs from a fork or a recovery."""
    shard: int


class ListedResult(TypedDict):
    exit_code: int
    failure: NotRequired[str]
    """The whole reason why the job did not succeed, and so is not counted."""
    kind: Kind
    """A result has any exit code, or is a trap."""
    limit: NotRequired[Limit]
    output: NotRequired[str]
    """Base64. Present on request, up to 32 KiB."""
    output_sha256: str
    output_size: int
    stderr: NotRequired[str]
    """Present if outputs were requested and the job succeeded."""


class ListedJob(TypedDict):
    id: str
    origin: NotRequired[Origin]
    """Who sent a committed or listed job. Jobs of earlier releases have none."""
    result: NotRequired[ListedResult]
    """The summary of a committed job's outcome."""
    spec: Spec
    state: State
    """Only an outbox entry is queued or rejected."""


class JobPage(TypedDict):
    failed_shards: list[ShardFailure]
    jobs: list[ListedJob]
    next_cursor: NotRequired[str]
    """Absent on the last page."""


class UsedItem(TypedDict):
    item: str
    unit: str
    """The one that most sheets give the item."""


class Names(TypedDict):
    items: list[UsedItem]
    sites: list[str]
    units: list[str]


class SheetOptions(TypedDict):
    add: NotRequired[bool]
    again: NotRequired[bool]
    confirm_day: NotRequired[bool]
    day: NotRequired[str]
    delayed: NotRequired[bool]
    modified_ms: NotRequired[int]
    name: NotRequired[str]
    other_sites: NotRequired[bool]
    replaces: NotRequired[str]
    separate: NotRequired[bool]
    verify: NotRequired[bool]


class OutboxEntry(TypedDict):
    file: NotRequired[str]
    id: str
    reason: NotRequired[str]
    """Why the entry was rejected, or why this device has failed to submit a queued one."""
    shared: NotRequired[list[str]]
    sheet: NotRequired[SheetOptions]
    """The parameters of a queued sheet. Its entry stays until the sheet counts, or is corrected or withdrawn."""
    spec: Spec
    state: State
    """Only an outbox entry is queued or rejected."""


class Outbox(TypedDict):
    entries: list[OutboxEntry]


class OverviewLostDevice(TypedDict):
    address: str
    age_s: int
    device_id: str
    device_name: NotRequired[str]


class OverviewSite(TypedDict):
    address: str
    """The host of one device."""
    device_name: NotRequired[str]
    """The name of one device."""
    lost_count: int
    """In the last hour."""
    present_count: int
    self: bool
    workers: int


class Overview(TypedDict):
    lost_devices: list[OverviewLostDevice]
    """The latest 20 that this process saw leave in the last hour, and that have not returned."""
    sampled_backlog: int
    """Saved jobs without an outcome."""
    sampled_commits: int
    """A counter. Two readings and their uptime_ms give a rate."""
    sampled_share: float
    """The share of all job IDs that this node stores. Divide a sampled figure by it to estimate the mesh's."""
    sites: list[OverviewSite]
    """The devices by --site label or subnet."""
    uptime_ms: int


class PhotoPosition(TypedDict):
    latitude: float
    longitude: float


class PhotoScores(TypedDict):
    blur: float
    position: NotRequired[PhotoPosition]
    unreliable_water_fraction: NotRequired[float]
    warning: NotRequired[str]
    water_fraction: NotRequired[float]


class Photo(TypedDict):
    id: str
    origin: NotRequired[Origin]
    """Who sent a committed or listed job. Jobs of earlier releases have none."""
    scores: PhotoScores
    """As in the output of triage, without the fields that are null there."""


class PhotoList(TypedDict):
    failed_count: int
    """Jobs that will have none."""
    failed_shard_count: int
    """If it is not 0, photos may be missing."""
    pending_count: int
    """Jobs that have no scores yet."""
    photos: list[Photo]
    version: str
    """Changes with the photos."""


class Policy(TypedDict):
    abandoned_devices: list[str]
    challenge: str
    """Valid for one command to this node."""
    feature_level: NotRequired[int]
    """The level that the mesh uses. It never falls."""
    generation: NotRequired[int]
    """That of the administrator's latest command."""
    invite_generation: int
    mesh_id: str
    next_invite_generation: NotRequired[int]
    """For the next command. It follows the clock, and so skips the generations that lost views may have used."""
    renewal_keys: NotRequired[list[str]]
    """Public keys of members, in hexadecimal, for the command's certificates."""
    revoked_keys: list[str]


class Program(TypedDict):
    digest: str


class Proxy(TypedDict):
    address: str
    device_id: str
    nearby: bool
    """It is in the device's site."""


class TallyQuestion(TypedDict):
    answer: NotRequired[str]
    """That of the chosen choice. It is absent while the question is open."""
    choices: list[Choice]
    disputed_answers: NotRequired[list[str]]
    """Given by people who had not seen each other's. None of them holds."""
    text: str


class RejectedCell(TypedDict):
    role: NotRequired[Literal["site", "item", "quantity", "unit", "date", "waybill", "expiry"]]
    text: str
    title: str


class RejectedRow(TypedDict):
    cells: list[RejectedCell]
    key: str
    """The answer KEY=skip leaves the row out, and KEY:N=TEXT replaces its Nth cell. A space empties the cell."""
    number: int
    problem: str


class SheetLastDecision(TypedDict):
    action: Literal["replace", "replaced", "confirm", "withdraw", "assign", "delivery"]
    id: str


class OtherSheetDifference(TypedDict):
    item: str
    other_quantity: str
    quantity: str
    site: str
    unit: str


class OtherSheet(TypedDict):
    delivery: NotRequired[bool]
    device: NotRequired[str]
    """The first digits of the sending node's ID."""
    device_name: NotRequired[str]
    difference_count: int
    differences: list[OtherSheetDifference]
    """At most 50. A quantity is empty if its sheet lacks the total."""
    id: str
    name: NotRequired[str]
    """The file's name."""
    needs_other_sites: NotRequired[bool]
    """A replacement without other_sites is refused."""
    other_sites: NotRequired[list[str]]
    """Its sites that a replacement without other_sites leaves in the sum."""
    sent_at: NotRequired[str]
    """By the sending node's clock."""


class Total(TypedDict):
    delivered: NotRequired[str]
    """The part of quantity that comes from deliveries."""
    item: str
    quantity: str
    """An exact decimal number."""
    sheet_count: int
    site: NotRequired[str]
    unit: str


class SheetUndoneDecision(TypedDict):
    action: Literal["replace", "replaced", "confirm", "withdraw", "assign", "delivery"]
    id: str


class Sheet(TypedDict):
    assigned_day: NotRequired[str]
    """The day, or none, to which the sheet was assigned."""
    copy_ids: NotRequired[list[str]]
    """The jobs that have sent the same file again. Each names this sheet too."""
    day: NotRequired[str]
    """The sheet's day, or none. Absent if it has not been given one."""
    decision_count: NotRequired[int]
    """Grows with each decision about the sheet and each cancellation. Absent if 0."""
    delivery: NotRequired[bool]
    device: NotRequired[str]
    """The first digits of the sending node's ID."""
    device_name: NotRequired[str]
    id: str
    last_decision: NotRequired[SheetLastDecision]
    name: NotRequired[str]
    """The file's name."""
    omissions: NotRequired[list[str]]
    """The rows and worksheets that tally left out."""
    other_id: NotRequired[str]
    """The job that the reason or the question is about."""
    others: NotRequired[list[OtherSheet]]
    """The sheets that it must replace or add to."""
    provisional: NotRequired[bool]
    """The node has found no other sheet of these sites, without reading the whole day. A sum may still have a question."""
    question: NotRequired[Literal["same_site", "unknown_site", "other_day", "unknown_day", "other_sites", "already_corrected", "unassigned", "withdrawn_version", "row_dates", "changed_answer", "conflict"]]
    """What makes the sheet undecided."""
    reason: NotRequired[str]
    """Why the sheet is not counted, or what else its sender must know."""
    repeated: NotRequired[bool]
    """The mesh had this content before the request."""
    replaced_ids: NotRequired[list[str]]
    """The sheets that take its place again if it is withdrawn. Absent in a sum."""
    replaced_sites: NotRequired[list[str]]
    """Those of sites at which another sheet counts instead."""
    sent_at: NotRequired[str]
    """By the sending node's clock."""
    sites: NotRequired[list[str]]
    state: Literal["counted", "pending", "queued", "rejected", "undecided", "replaced", "withdrawn", "duplicate"]
    totals: NotRequired[list[Total]]
    undone_decision: NotRequired[SheetUndoneDecision]
    version_ids: NotRequired[list[str]]
    """The other versions, which an assignment moves too. Absent in a sum."""


class Questionnaire(TypedDict):
    error: NotRequired[str]
    """Why the sheet cannot count although no question is open."""
    questions: list[TallyQuestion]
    """The open and the answered ones. An answer can reveal further questions."""
    rejected_rows: NotRequired[list[RejectedRow]]
    """The rows that the error names, if answers can repair them."""
    seen: NotRequired[list[str]]
    """Identifies the answers so far. Pass it with the next ones."""
    sheet: NotRequired[Sheet]
    template: NotRequired[str]
    """A hash of the sheet's column titles."""


class RecoveryPlanMissingDevice(TypedDict):
    address: NotRequired[str]
    device_id: str


class RecoveryPlan(TypedDict):
    answering_count: int
    blocked_shards: int
    """Across the mesh; known only with a quorum."""
    catching_up_shards: int
    epoch: int
    fork_stalled: NotRequired[bool]
    """New jobs wait for devices of another history, which are in range and do not join."""
    has_quorum: bool
    member_count: int
    missing_devices: list[RecoveryPlanMissingDevice]
    restarted_count: int
    step: Literal["none", "mild", "severe"]
    """The mildest step that may help."""


class RoleChange(TypedDict):
    role: Literal["member", "attached"]


class SharedConflict(TypedDict):
    message: str
    name: str
    versions: list[SharedFile]


class SharedFileList(TypedDict):
    conflicts: NotRequired[list[SharedConflict]]
    files: list[SharedFile]


class SignIn(TypedDict):
    certificate_sha256: NotRequired[str]
    """The self-signed certificate of an HTTPS URL, on a node started with --web."""
    expires_at: str
    loopback: bool
    """Only the node's own device can open the URL."""
    qr_png: str
    """Base64."""
    token: str
    url: str


class SignedCommand(TypedDict):
    command: str
    """Base64. A JSON object with \"challenge\", and \"invite_generation\" (above the current one; with \"ends_renewals\" it also shuts out all attached devices), \"revoke\" (device IDs), \"revoke_keys\" (as in revoked_keys) or \"feature_level\" (which every listed member supports). \"generation\" and \"certificates\" order the command across forks; the Go client sets them."""
    signature: str
    """Base64. Ed25519 by the administrator key, over \"ceres command v1\", a zero byte and command."""


class SiteDecision(TypedDict):
    action: Literal["expect", "close", "excuse", "confirm", "accept", "undo", "retire", "register"]
    day: NotRequired[str]
    """The default is today."""
    devices: NotRequired[list[str]]
    """For accept and retire, those of unreachable_senders. The default is all that the day's sum waits for now."""
    id: NotRequired[str]
    """A repetition with the same id changes nothing. For undo, the decision to cancel."""
    sites: NotRequired[list[str]]


class Problem(TypedDict):
    cause: str
    code: str
    remedy: str
    severity: Literal["error", "warning"]


class Status(TypedDict):
    absent_count: int
    """Members that are gone but still vote on the next view."""
    active_tasks: int
    """Jobs that this device drives."""
    avoided_shard_ids: list[int]
    """The shards that are blocked on any member. Generated job IDs avoid them."""
    awaited_devices: list[str]
    blocked_shard_ids: list[int]
    blocked_shards: int
    """The number of this device's shards that wait for awaited_devices."""
    common_feature_level: NotRequired[int]
    """The highest level that all listed members support, or 0 without a view."""
    device_id: str
    device_name: NotRequired[str]
    epoch: int
    executions: int
    """Sandbox runs started by this process, without spot checks, verifications and recomputations."""
    faulty_workers: list[FaultyWorker]
    feature_level: NotRequired[int]
    """The level that the mesh uses."""
    field_size: int
    """The most members that were present at once in the last 24 hours. Jobs need more than half of it."""
    free_disk_bytes: int
    guest: NotRequired[bool]
    """The device is attached with only a guest's rights, which also bound its own token."""
    has_fork: bool
    """This device has met another history of the mesh."""
    has_majority: bool
    held_shards: int
    leader: bool
    """Runs the heartbeat rounds of this epoch."""
    max_feature_level: NotRequired[int]
    """The highest level of the node's release."""
    member: bool
    member_count: int
    mesh_address: str
    paused: bool
    pending_records: int
    """Uncommitted records on this device."""
    problems: list[Problem]
    """Root causes, the most severe first."""
    proxy: NotRequired[Proxy]
    """The member through which an attached device sends its requests."""
    queued_jobs: int
    ready: bool
    """A member that has caught up, or an attached device whose proxy has a majority."""
    resend_job_ids: list[str]
    """The first 100 jobs that this device held and that the mesh has given another outcome after a fork or a recovery."""
    role: NotRequired[Literal["member", "attached"]]
    """An attached device has no shard or vote. It reports the mesh as its proxy sees it."""
    running_jobs: int
    spot_checks: int
    """Runs by which this process has checked other workers."""
    unsynced_shards: int
    uptime_s: int
    version: str
    """The version of the node's program."""
    workers: int


class StreamAnswer(TypedDict):
    error: NotRequired[ErrorDetail]
    job: NotRequired[Job]
    line: int
    """The line of the request's body that this answers."""
    retry_after: NotRequired[int]
    """In seconds, with status 429."""
    status: int
    """The status of the same PUT. 200, 202 and 409 have job, and all from 400 have error."""


class StreamRequest(TypedDict):
    arguments: NotRequired[list[str]]
    cancel: NotRequired[int]
    """Ends the wait for the job of that line, as closing its PUT would. This line gets no answer."""
    environment: NotRequired[dict[str, str]]
    file: NotRequired[str]
    id: NotRequired[str]
    """1 to 256 bytes of UTF-8."""
    input: NotRequired[str]
    """Base64. At most 32 KiB before encoding."""
    phases: NotRequired[bool]
    """As the parameter of a PUT."""
    program: NotRequired[str]
    """As the parameter of a PUT."""
    shared: NotRequired[list[str]]
    verify: NotRequired[bool]
    wait: NotRequired[str]
    """As the parameter of a PUT."""


class QualifiedItem(TypedDict):
    base_item: str
    item: str
    sheet_id: str


class SiteReport(TypedDict):
    reason: NotRequired[str]
    similar_site: NotRequired[str]
    site: str
    state: Literal["reported", "new", "silent", "excused", "closed", "similar"]


class SumUnreachableSender(TypedDict):
    device: str
    device_name: NotRequired[str]
    has_unsent_sheets: NotRequired[bool]
    """It answers, and has sheets of any day in its outbox. No acceptance covers it."""
    sheet_count: int
    sites: NotRequired[list[str]]


class Sum(TypedDict):
    as_of: NotRequired[str]
    """By the node's clock. The sum has every sheet and decision that was saved before then."""
    complete: bool
    """Every shard has answered, every sheet is counted, replaced, withdrawn or a duplicate, no site is silent or similar, and unreachable_devices is absent."""
    day: NotRequired[str]
    days: NotRequired[list[str]]
    """The days that may have sheets."""
    failed_shards: list[ShardFailure]
    has_refused_fork: NotRequired[bool]
    """A member reports the problem fork_refused, and no acceptance was made during it. unreachable_devices is then positive."""
    items: list[Total]
    may_lack_decisions: NotRequired[bool]
    """The day has sheets from before the severe recovery step, and no acceptance since. unreachable_devices is then positive."""
    prefix: str
    qualified_items: NotRequired[list[QualifiedItem]]
    """Each has the name of another sheet's item with more words. It makes the sum incomplete until its sheet is corrected, or the site decision confirm names it."""
    sheets: list[Sheet]
    site_decisions: NotRequired[list[SiteDecision]]
    site_reports: NotRequired[list[SiteReport]]
    sites: list[Total]
    unreachable_devices: NotRequired[int]
    """Devices that may have sheets in their outboxes and are not accepted."""
    unreachable_senders: NotRequired[list[SumUnreachableSender]]
    """Those devices."""


class Today(TypedDict):
    day: str
    doubt: NotRequired[str]
    remaining_ms: NotRequired[int]
    """The time until the day ends on the node's clock."""


class Peer(TypedDict):
    absent: bool
    """Unresponsive, but counted in the view's size."""
    address: str
    device_id: str
    max_feature_level: NotRequired[int]
    """The highest level of that program."""
    name: NotRequired[str]
    path: NotRequired[Literal["direct", "relayed", "none"]]
    """How the node sends to a present peer."""
    relay_id: NotRequired[str]
    """The device ID of the first relay on a relayed path."""
    remote: NotRequired[bool]
    """Its site is behind a much slower or longer link than most."""
    self: bool
    site: NotRequired[str]
    """An opaque ID that the peers of one site share."""
    speed: int
    """Sandbox speed score; 0 is unknown."""
    version: NotRequired[str]
    """The version of the peer's program. Absent if it has announced none."""
    workers: int


class View(TypedDict):
    absent_peers: list[Peer]
    epoch: int
    group_size: int
    peers: list[Peer]
    shut_out_peers: NotRequired[list[Peer]]
