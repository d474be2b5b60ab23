"""Shows that a correct history passes and that each check can fail. Run: python3 -m unittest discover -t . -s audit"""

import base64
import json
import unittest
from dataclasses import replace

from .checker import CHECKS, Checker, run_checks
from .guest import compute_sha256
from .history import Call, ClosureCall, Entry, ExecutionCount, Fault, Fork, HealthCheck, Listing, RouteCall, SharedAccess, SheetCall, SumCall
from .replies import JSONObject, convert_stream_answer, decode_response
from .transport import Response

SUBMISSION = Call("put", "job", "a", 10, 11, 503, submitted_spec="spec", expected_result="result", error_code="timeout")
SAVE = replace(SUBMISSION, status=202, error_code="", spec="spec", group=["x", "y", "z"], stored_by=["x", "y"])
PENDING = Call("get", "job", "b", 11.2, 11.4, 202, spec="spec")
COMMIT = Call("get", "job", "b", 12, 13, 200, spec="spec", result="result", outcome_sha256="outcome", execution_id="run")
FINAL_READ = replace(COMMIT, start=200, end=201, is_final=True)
NOT_FOUND = Call("get", "job", "c", 10.5, 14, 404, error_code="not_found")
MISMATCH = replace(COMMIT, operation="put", start=14, end=15, status=409, error_code="spec_mismatch", submitted_spec="other")
LATE_POLL = replace(COMMIT, start=70, end=72, is_poll=True)
BLOCKED = Call("get", "job", "b", 20, 21, 503, error_code="shard_blocked")
PAYLOAD_LOST = replace(BLOCKED, start=11.5, end=11.8, error_code="payload_lost")
DESCRIPTION = Call("description", "job", "c", 11.05, 11.1, 200, described_state="saved")
COMMITTED_JOB: list[Entry] = [SAVE, COMMIT, FINAL_READ]
SLOW_JOB: list[Entry] = [SAVE, LATE_POLL, FINAL_READ]
FORK = Fork(20, 40, ["small"], ["small", "b"], {"small": ["job"]})
UNLISTED_FORK = replace(FORK, listed_ids={"small": []})
SECOND_OUTCOME = replace(COMMIT, endpoint="small", start=25, end=26, outcome_sha256="second outcome", execution_id="second run")
VOID_SAVE = replace(SAVE, endpoint="small", start=25, end=26)
SHEET = SheetCall("Camp", "count", 1, "a", 10, 11, 200, "counted")
CORRECTION = replace(SHEET, role="correction", quantity=10, start=12, end=13)
DELIVERY, RIVAL = replace(SHEET, role="delivery"), replace(SHEET, role="rival")
SUM = SumCall("b", 200, 201, {"Camp": 1}, [], True, True)
EMPTY_SUM = replace(SUM, totals={})
QUEUED = replace(SHEET, state="queued")
WITHDRAWAL = replace(SHEET, role="withdrawal", start=12, end=13, state="withdrawn")
RIVALS: list[Entry] = [RIVAL, replace(RIVAL, quantity=10, state="undecided")]
REPLACEMENT = replace(CORRECTION, role="replacement")
FIRST_VERSION = SharedAccess("publish", "roads", "a", 1, 2, 200, "first", 1)
SECOND_VERSION = SharedAccess("publish", "roads", "a", 3, 4, 200, "second", 2, seen_digests=["first"])
JOB_ON_NAME = SharedAccess("job", "roads", "b", 5, 6, 200, "first")
CLOSURE = ClosureCall(7, "add", "a", 10, 11, "active")
REOPENING = ClosureCall(7, "reopen", "a", 12, 13, "reopened")
DETOUR = RouteCall("b", 200, 201, [7], is_final=True)
DIRECT_ROUTE = replace(DETOUR, avoided_cells=[])

VALID_HISTORIES: dict[str, list[Entry]] = {
    "closure": [CLOSURE, replace(DIRECT_ROUTE, start=10.5), DETOUR],
    "reopening": [CLOSURE, REOPENING, replace(DETOUR, start=12.5), replace(DIRECT_ROUTE, start=11.5), DIRECT_ROUTE],
    "closure beyond a fork": [FORK, replace(CLOSURE, endpoint="small", start=25, end=26), replace(DIRECT_ROUTE, start=30), DETOUR],
    "repeated sheet": [SHEET, SHEET, SUM, replace(EMPTY_SUM, start=10.5), replace(EMPTY_SUM, has_all_shards=False)],
    "unanswered correction": [SHEET, replace(CORRECTION, state=""), SUM, replace(SUM, totals={"Camp": 10})],
    "interrupted correction": [SHEET, replace(CORRECTION, state=""), replace(SUM, undecided_sites=["Camp"])],
    "deliveries": [DELIVERY, replace(DELIVERY, quantity=10, state="queued"), replace(SUM, start=20), replace(SUM, totals={"Camp": 11})],
    "outbox on an erased disk": [QUEUED, Fault("disk-replaced", 30, 30, ["a"]), EMPTY_SUM],
    "outbox behind a cut": [QUEUED, Fault("partition", 12, 150, ["a"]), EMPTY_SUM],
    "withdrawal": [SHEET, WITHDRAWAL, replace(SUM, start=12.5), EMPTY_SUM],
    "opposite replacements": [*RIVALS, REPLACEMENT, replace(REPLACEMENT, quantity=1, state=""), SUM, replace(SUM, totals={"Camp": 10})],
    "question about rivals": [RIVAL, replace(RIVAL, quantity=10), replace(EMPTY_SUM, undecided_sites=["Camp"])],
    "job during a publication": [FIRST_VERSION, SECOND_VERSION, replace(JOB_ON_NAME, start=3.5)],
    "stale answers to concurrent reads": [*COMMITTED_JOB, NOT_FOUND, replace(PENDING, start=12.5, end=20)],
    "commit after a refusal": [SUBMISSION, NOT_FOUND, FINAL_READ],
    "mismatch": [*COMMITTED_JOB, MISMATCH],
    "late first read": [SAVE, FINAL_READ],
    "late commit after an outage": [*SLOW_JOB, Fault("outage", 12, 30)],
    "late commit of a blocked shard": [*SLOW_JOB, BLOCKED, Fault("partition", 12, 30, ["c"])],
    "commit under way at the cut": [*COMMITTED_JOB, Fault("partition", 10.5, 30, ["a", "b"])],
    "one-way cut": [*COMMITTED_JOB, Fault("one-way-partition", 5, 30, ["b"])],
    "send-only cut": [SUBMISSION, COMMIT, FINAL_READ, Fault("send-only-partition", 5, 30, ["a"])],
    "listings": [*COMMITTED_JOB, Listing("j", 10.5, 20, []), Listing("j", 20, 21, ["job"])],
    "lost payload of an unsaved job": [SUBMISSION, PAYLOAD_LOST],
    "unreachable payload": [*COMMITTED_JOB, PAYLOAD_LOST, Fault("partition", 11.2, 11.9, ["b"])],
    "descriptions": [*COMMITTED_JOB, DESCRIPTION, PENDING, replace(DESCRIPTION, start=14, end=15, described_state="unknown")],
    "late commit of a shard whose devices were off": [*SLOW_JOB, BLOCKED, Fault("absence", 12, 30, ["c"])],
    "majority that commits": [*COMMITTED_JOB, Fault("majority", 5, 14, ["b"])],
    "listed second outcome": [*COMMITTED_JOB, FORK, SECOND_OUTCOME, replace(NOT_FOUND, endpoint="small", start=21, end=22)],
    "shared outcome in a fork": [*COMMITTED_JOB, UNLISTED_FORK, replace(COMMIT, endpoint="small", start=25, end=26)],
    "void submission that commits": [UNLISTED_FORK, VOID_SAVE, FINAL_READ],
    "void listing": [*COMMITTED_JOB, FORK, Listing("j", 20, 21, [], ["b", "small"])],
    "executions at the limit": [ExecutionCount(105, 100), HealthCheck(1, "node")],
}
INVALID_HISTORIES: list[tuple[str, list[Entry]]] = [
    ("P1 receipt", [replace(SAVE, stored_by=["x", "x"]), FINAL_READ]),
    ("P1 receipt", [replace(SAVE, stored_by=["x", "outsider"]), FINAL_READ]),
    ("P1 receipt", [replace(SAVE, group=[], stored_by=[]), FINAL_READ]),
    ("P1 durability", [SAVE, COMMIT, replace(BLOCKED, is_final=True)]),
    ("P1 not-found", [*COMMITTED_JOB, replace(NOT_FOUND, start=11.1)]),
    ("P1 payload", [*COMMITTED_JOB, PAYLOAD_LOST]),
    ("P2 outcome", [SAVE, COMMIT, replace(FINAL_READ, outcome_sha256="second outcome")]),
    ("P2 pending", [*COMMITTED_JOB, replace(PENDING, start=14, end=15)]),
    ("P2 pending", [*COMMITTED_JOB, replace(MISMATCH, result="", outcome_sha256="")]),
    ("P2 result", [SAVE, replace(FINAL_READ, result="wrong")]),
    ("P2 execution-id", [SAVE, FINAL_READ, replace(SAVE, job_id="second"), replace(FINAL_READ, job_id="second")]),
    ("P3 spec", [*COMMITTED_JOB, replace(SAVE, start=10.5, end=11.5, spec="other", submitted_spec="other")]),
    ("P3 resubmission", [*COMMITTED_JOB, replace(MISMATCH, status=200)]),
    ("P3 resubmission", [*COMMITTED_JOB, replace(MISMATCH, submitted_spec="spec", expected_result="result")]),
    ("P4 deadline", SLOW_JOB),
    ("P4 deadline", [*SLOW_JOB, Fault("partition", 12, 30, ["c"])]),
    ("P4 deadline", [*SLOW_JOB, Fault("outage", 100, 110)]),
    ("P4 deadline", [SAVE, replace(PENDING, start=72, end=73), FINAL_READ]),
    ("P4 minority", [SAVE, FINAL_READ, Fault("partition", 9, 30, ["a"])]),
    ("P4 minority", [SAVE, FINAL_READ, Fault("one-way-partition", 9, 30, ["a"])]),
    ("P4 minority", [SAVE, replace(COMMIT, cpu_ms=2000), FINAL_READ, Fault("partition", 11.5, 30, ["b"])]),
    ("P4 minority", [SUBMISSION, DESCRIPTION, FINAL_READ, Fault("partition", 9, 30, ["a", "c"])]),
    ("P4 minority", [SAVE, FINAL_READ, Fault("send-only-partition", 9, 30, ["a"])]),
    ("P4 deadline", [*SLOW_JOB, Fault("absence", 12, 30, ["c"])]),
    ("P4 deadline", [*SLOW_JOB, FORK]),
    ("P4 majority", [*COMMITTED_JOB, Fault("majority", 10.5, 70, ["b"])]),
    ("P4 majority", [*COMMITTED_JOB, Fault("majority", 5, 70, ["c"])]),
    ("P4 majority", [*COMMITTED_JOB, Fault("majority", -50, 70, ["b"])]),
    ("P2 outcome", [*COMMITTED_JOB, FORK, replace(SECOND_OUTCOME, endpoint="b")]),
    ("P2 outcome", [*COMMITTED_JOB, FORK, replace(SECOND_OUTCOME, start=41, end=42)]),
    ("P2 outcome", [*COMMITTED_JOB, FORK, replace(SECOND_OUTCOME, start=18, end=19)]),
    ("fork report", [replace(FORK, reporting_endpoints=["small"])]),
    ("fork report", [replace(FORK, reporting_endpoints=["b"])]),
    ("fork report", [replace(FORK, listed_ids={})]),
    ("fork report", [replace(FORK, listed_ids={"small": [], "b": []})]),
    ("fork list", [*COMMITTED_JOB, UNLISTED_FORK, SECOND_OUTCOME]),
    ("fork list", [UNLISTED_FORK, VOID_SAVE]),
    ("fork list", [FORK, VOID_SAVE]),
    ("fork read", [replace(FORK, move_time=30), VOID_SAVE, Call("get", "job", "b", 31, 32, 404, error_code="not_found"), FINAL_READ]),
    ("listing", [*COMMITTED_JOB, FORK, Listing("j", 20, 21, [], ["b"])]),
    ("P5 executions", [ExecutionCount(106, 100)]),
    ("origin", [replace(SUBMISSION, start=300, end=301), FINAL_READ]),
    ("listing", [*COMMITTED_JOB, Listing("j", 20, 21, [])]),
    ("listing", [*COMMITTED_JOB, Listing("j", 20, 21, ["job", "job"])]),
    ("listing", [*COMMITTED_JOB, Listing("other", 20, 21, ["job"])]),
    ("description", [*COMMITTED_JOB, replace(DESCRIPTION, described_state="not_found")]),
    ("description", [*COMMITTED_JOB, replace(DESCRIPTION, start=14, end=15)]),
    ("description", [*COMMITTED_JOB, replace(DESCRIPTION, described_state="committed"), PENDING]),
    ("description", [SUBMISSION, DESCRIPTION, replace(NOT_FOUND, start=12)]),
    ("description", [DESCRIPTION]),
    ("format", [replace(BLOCKED, status=500, error_code="internal")]),
    ("format", [SAVE, replace(FINAL_READ, format_error="no id")]),
    ("sender", [SAVE, replace(COMMIT, origin="first"), replace(FINAL_READ, origin="second")]),
    ("sender", [SAVE, replace(FINAL_READ, origin="first", origin_file="unsent")]),
    ("shared files", [FIRST_VERSION, SECOND_VERSION, JOB_ON_NAME]),
    ("shared files", [FIRST_VERSION, replace(SECOND_VERSION, version=1)]),
    ("shared files", [FIRST_VERSION, replace(SECOND_VERSION, seen_digests=[])]),
    ("shared files", [FIRST_VERSION, replace(JOB_ON_NAME, is_correct=False)]),
    ("shared files", [FIRST_VERSION, replace(JOB_ON_NAME, name="floods")]),
    ("shared files", [FIRST_VERSION, replace(JOB_ON_NAME, status=422, error_code="shared_missing")]),
    ("shared files", [replace(SUBMISSION, status=422, error_code="shared_missing")]),
    ("closures", [CLOSURE, DIRECT_ROUTE]),
    ("closures", [replace(CLOSURE, state="queued"), DIRECT_ROUTE]),
    ("closures", [CLOSURE, REOPENING, DETOUR]),
    ("closures", [DETOUR]),
    ("closures", [CLOSURE, replace(DETOUR, is_final=False)]),
    ("closures", [replace(DIRECT_ROUTE, failure="exit code 1")]),
    ("closures", [FORK, replace(CLOSURE, endpoint="small", start=25, end=26), DIRECT_ROUTE]),
    ("sum totals", [SHEET, SHEET, replace(SUM, totals={"Camp": 2})]),
    ("sum totals", [SHEET, EMPTY_SUM]),
    ("sum totals", [SHEET, CORRECTION, SUM]),
    ("sum totals", [SHEET, CORRECTION, replace(SUM, totals={"Camp": 11})]),
    ("sum totals", [RIVAL, replace(RIVAL, quantity=10), replace(SUM, totals={"Camp": 11})]),
    ("sum totals", [DELIVERY, replace(DELIVERY, quantity=10), SUM]),
    ("sum totals", [SHEET, replace(SUM, has_all_shards=False)]),
    ("sum totals", [SUM]),
    ("sum outbox", [QUEUED, EMPTY_SUM]),
    ("sum outbox", [*COMMITTED_JOB, QUEUED, Fault("majority", 5, 190, ["a", "b"]), EMPTY_SUM]),
    ("sum outbox", [QUEUED, Fault("disk-replaced", 100, 100, ["a"]), EMPTY_SUM]),
    ("sum totals", [SHEET, WITHDRAWAL, SUM]),
    ("sum totals", [*RIVALS, REPLACEMENT, SUM]),
    ("sum totals", [*RIVALS, REPLACEMENT, replace(REPLACEMENT, quantity=1), EMPTY_SUM]),
    ("sum questions", [*RIVALS, REPLACEMENT, replace(EMPTY_SUM, undecided_sites=["Camp"])]),
    ("sum unreachable", [SHEET, replace(SUM, has_outbox_warning=False), Fault("partition", 100, 300, ["c"])]),
    ("sum unreachable", [QUEUED, replace(EMPTY_SUM, start=40, has_outbox_warning=False)]),
    ("sum questions", [DELIVERY, replace(SUM, undecided_sites=["Camp"])]),
    ("sum questions", [SHEET, replace(SUM, undecided_sites=["Camp"])]),
    ("crew minority", [SHEET, SUM, Fault("partition", 9, 30, ["a"])]),
    ("crew minority", [FIRST_VERSION, Fault("partition", 0, 30, ["a"])]),
    ("health", [HealthCheck(1, "node", "exited")]),
]


def get_violated_checks(entries: list[Entry]) -> list[str]:
    return [verdict.name for verdict in run_checks(Checker(entries)) if verdict.violations]


def decode_job(status: int = 200, job_id: str = "job", **outcome_changes: str | int) -> Call:
    outcome: JSONObject = {
        "kind": "result", "exit_code": 0, "output": base64.b64encode(b"42").decode(), "output_size": 2,
        "output_sha256": compute_sha256(b"42"), "execution_id": "run", "cpu_ms": 1, **outcome_changes,
    }  # fmt: skip
    spec = {"program": "p", "input_size": 1, "input_sha256": "i"}
    body = json.dumps({"id": job_id, "state": "committed", "spec": spec, "outcome": outcome})
    call = Call("get", "job", "a", 0)
    decode_response(call, Response(status, {}, body.encode()))
    return call


class CheckerTest(unittest.TestCase):
    def test_valid_histories_pass(self) -> None:
        for name, entries in VALID_HISTORIES.items():
            with self.subTest(name):
                self.assertEqual(get_violated_checks(entries), [])

    def test_each_invalid_history_fails_only_its_check(self) -> None:
        for index, (name, entries) in enumerate(INVALID_HISTORIES):
            with self.subTest(name, index=index):
                self.assertEqual(get_violated_checks(entries), [name])

    def test_every_check_has_an_invalid_history(self) -> None:
        self.assertEqual({name for name, _ in INVALID_HISTORIES}, set(CHECKS))

    def test_outcome_digest_covers_unchecked_fields(self) -> None:
        self.assertEqual(decode_job().outcome_sha256, decode_job().outcome_sha256)
        self.assertNotEqual(decode_job().outcome_sha256, decode_job(stderr="text").outcome_sha256)

    def test_shard_blocked_requires_awaited_devices(self) -> None:
        for fields, is_valid in (({"awaited_devices": ["x"]}, True), ({"awaited_devices": []}, False), ({}, False)):
            call = Call("get", "job", "a", 0)
            body = json.dumps({"error": {"code": "shard_blocked", "message": "blocked", **fields}})
            decode_response(call, Response(503, {}, body.encode()))
            self.assertEqual(call.format_error == "", is_valid, fields)

    def test_stream_answer_keeps_the_job_text_and_the_error(self) -> None:
        mismatch = convert_stream_answer(b'{"line":1,"status":409,"job":{"outcome":{"b":"\\u003c", "a":1}},"error":{"code":"c"}}')
        self.assertEqual(mismatch, Response(409, {}, b'{"outcome":{"b":"\\u003c", "a":1},"error":{"code": "c"}}'))
        refusal = convert_stream_answer(b'{"line":2,"status":429,"error":{},"retry_after":1}')
        self.assertEqual(refusal, Response(429, {"retry-after": "1"}, b'{"error":{}}'))
        self.assertEqual(convert_stream_answer(b"").status, 0)

    def test_inconsistent_responses_are_format_errors(self) -> None:
        self.assertEqual(decode_job().format_error, "")
        for call in (decode_job(output="AAA="), decode_job(job_id="other"), decode_job(202), decode_job(503)):
            self.assertNotEqual(call.format_error, "")
