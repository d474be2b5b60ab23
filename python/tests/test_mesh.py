"""Calls every operation of the API on running nodes."""

import base64
import json
import re
import unittest
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from pathlib import Path
from unittest import mock

from ceres_client import CeresError, Client, IncompleteSumError, JobFailedError, NodeError, Submission, UnreachableError, UntrustedServerError, models
from ceres_client.transport import Request, Transport

from .mesh import start_mesh, wait_until

BEHAVIORS_MODULE = (Path(__file__).parents[2] / "internal/node/sandbox/testdata/behaviors.wasm").read_bytes()
COPY_TO_STDOUT = b"\x00\x01\x00\x00\x00"


def make_echo(content: bytes, job_id: str | None = None) -> Submission:
    return Submission(BEHAVIORS_MODULE, COPY_TO_STDOUT + content, job_id)


def format_sheet(site: str, quantity: int) -> bytes:
    return f"site,item,quantity,unit\n{site},Rice,{quantity},kg\n".encode()


class MeshTest(unittest.TestCase):
    @contextmanager
    def assert_refusal(self, expected_code: models.ErrorCode) -> Iterator[None]:
        with self.assertRaises(NodeError) as caught:
            yield
        self.assertEqual(caught.exception.code, expected_code, caught.exception.message)

    def test_every_operation(self) -> None:
        stack = self.enterContext(ExitStack())
        self.nodes = start_mesh(stack, 3)
        self.client, self.reader = self.nodes[0].client, self.nodes[1].client
        spy = self.enterContext(mock.patch.object(Transport, "send_request", autospec=True, side_effect=Transport.send_request))
        for check in (
            self.check_jobs,
            self.check_large_payloads,
            self.check_verification,
            self.check_batch,
            self.check_job_stream,
            self.check_sheets,
            self.check_questions,
            self.check_sites,
            self.check_https,
            self.check_monitoring,
            self.check_outbox,
            self.check_shared_files,
            self.check_closures,
            self.check_administration,
        ):
            with self.subTest(check.__name__):
                check()
        document = self.client.get_openapi_document()
        requests: list[Request] = [call.args[1] for call in spy.call_args_list]
        operations = [
            (method.upper(), path)
            for path, definition in re.findall(r"^  (/\S+):\n((?:    .*\n)+)", document, re.MULTILINE)
            for method in re.findall(r"^    (get|put|post|delete):", definition, re.MULTILINE)
        ]
        self.assertEqual(len(operations), document.count("operationId:"))
        uncalled_operations = [
            (method, path)
            for method, path in operations
            if not any(request.method == method and re.fullmatch(re.sub(r"\{\w+\}", "[^/]+", path), request.path) for request in requests)
        ]
        # The connector requests the proof, on each new connection.
        self.assertEqual(uncalled_operations, [("GET", "/v1/proof")], "add the other operations to endpoints.py and to this test")

    def check_jobs(self) -> None:
        for job_id in ("a/b", "..", ".", "é ?&#%2F+", "x" * 256):
            job = self.client.run_job(make_echo(job_id.encode(), job_id))
            self.assertEqual(job["id"], job_id)
            self.assertEqual(self.reader.get_job(job_id)["outcome"], job["outcome"])
            self.assertEqual(self.reader.read_output(job), job_id.encode())
        self.assertEqual(self.client.describe_job("a/b")["state"], "committed")
        self.assertEqual(self.client.run_job(make_echo(b"derived"))["outcome"], self.reader.run_job(make_echo(b"derived"))["outcome"])
        self.assertTrue(self.client.submit_job(make_echo(b"", "phases"), wait_seconds=30, phases=True)["phases"])
        with self.assertRaises(NodeError) as mismatch:
            self.client.run_job(make_echo(b"other", "a/b"))
        self.assertEqual((mismatch.exception.code, mismatch.exception.job), ("spec_mismatch", self.client.get_job("a/b")))
        with self.assert_refusal("not_found"):
            self.client.wait_for_job("never saved")
        with self.assert_refusal("invalid_request"):
            self.client.run_job(make_echo(b"", ""))
        with self.assert_refusal("invalid_program"):
            self.client.run_job(Submission(b"no module"))

        self.assertIn("triage", [program["name"] for program in self.client.list_programs()])
        failed_job = self.client.run_job(Submission(self.client.install_builtin_program("triage"), b"no photo"))
        with self.assertRaisesRegex(JobFailedError, "exited with code 1.*JPEG"):
            self.client.read_output(failed_job)
        self.assertEqual(self.client.read_output(failed_job, allow_failure=True), b"")
        job["outcome"]["output"] = base64.b64encode(b"y" * 256).decode()
        with self.assertRaisesRegex(CeresError, "has SHA-256"):
            self.client.read_output(job)

    def check_large_payloads(self) -> None:
        content = bytes(range(256)) * 30_000
        self.assertEqual(self.reader.read_output(self.client.run_job(make_echo(content))), content)
        # The node refuses these before it has read their bodies.
        with self.assert_refusal("program_missing"):
            self.client.run_job(Submission("sha256:" + "0" * 64, content, "no program"))
        with self.assert_refusal("too_large"):
            self.client.run_job(Submission(BEHAVIORS_MODULE, bytes(8 << 20), "too large"))
        with self.assertRaisesRegex(ValueError, "limited to 8388608"):
            self.client.run_job(make_echo(bytes(9 << 20)))

    def check_batch(self) -> None:
        contents = {f"batch/{index}": str(index).encode() for index in range(50)}
        jobs = self.client.run_jobs(make_echo(content, job_id) for job_id, content in contents.items())
        self.assertEqual([self.client.read_output(job) for job in jobs], list(contents.values()))
        self.assertCountEqual([job["id"] for job in self.reader.list_jobs("batch/")], contents)
        for node in self.nodes:
            node.client.set_paused(True)
        contents["batch/late"] = b"late"
        try:
            with self.assertRaises(TimeoutError):
                self.client.run_job(make_echo(b"late", "batch/late"), timeout_seconds=0)
            self.assertEqual(self.reader.get_job("batch/late")["state"], "saved")
        finally:
            for node in self.nodes:
                node.client.set_paused(False)
        self.assertEqual({job["id"]: self.reader.read_output(job) for job in self.reader.wait_for_batch("batch/")}, contents)

    def check_job_stream(self) -> None:
        program = self.client.upload_program(BEHAVIORS_MODULE)
        encoded_input = base64.b64encode(COPY_TO_STDOUT + b"streamed").decode()
        answers = self.client.submit_job_stream([{"id": job_id, "program": program, "input": encoded_input, "wait": "30s"} for job_id in ("stream", "a/b", "")])
        self.assertEqual([answer["status"] for answer in answers], [200, 409, 400])
        self.assertEqual(self.client.read_output(answers[0]["job"]), b"streamed")

    def check_sheets(self) -> None:
        def get_quantities() -> list[str]:
            return [total["quantity"] for total in self.reader.get_sum()["items"]]

        first = self.client.send_sheet(format_sheet("Camp 7", 100), name="stock.csv")
        self.assertEqual((first["state"], first["day"]), ("counted", self.client.get_today()["day"]))
        self.assertIn("Camp 7", self.reader.list_names()["sites"])
        self.assertTrue(self.reader.send_sheet(format_sheet("Camp 7", 100))["repeated"])
        second = self.client.send_sheet(format_sheet("Camp 7", 20), name="recount.csv")
        self.assertEqual(self.reader.get_sheet(second["id"])["question"], "same_site")
        with self.assertRaises(IncompleteSumError):
            get_quantities()
        self.assertFalse(self.reader.get_sum(allow_incomplete=True)["complete"])
        decision = self.client.replace_sheets(second["id"], first["id"])["last_decision"]
        self.assertEqual(get_quantities(), ["20"])
        self.client.undo_decision(second["id"], decision["id"])
        self.client.confirm_sheet(second["id"], question="same_site")
        self.assertEqual(get_quantities(), ["120"])
        self.client.withdraw_sheet(first["id"])
        self.assertEqual(get_quantities(), ["20"])
        self.client.assign_sheet(second["id"], "none")
        self.assertEqual(get_quantities(), [])

    def check_questions(self) -> None:
        sheet = self.client.send_sheet(b"site,item,quantity,Hali\nCamp 8,Rice,5,mbovu\n", name="unknown.csv")
        self.assertEqual(sheet["state"], "rejected")
        asked = self.reader.answer_questions(sheet_id=sheet["id"])
        self.assertIn("column:hali=ignore", [choice["answer"] for choice in asked["questions"][0]["choices"]])
        counted = self.reader.answer_questions("column:hali=ignore", sheet_id=sheet["id"], seen=asked.get("seen", ()), recount=True)["sheet"]
        self.assertEqual((counted["state"], counted["totals"][0]["quantity"]), ("counted", "5"))
        self.client.assign_sheet(counted["id"], "none")

    def check_sites(self) -> None:
        def get_site_state() -> str:
            return next(report["state"] for report in self.reader.get_sum(allow_incomplete=True)["site_reports"] if report["site"] == "Camp 9")

        self.client.decide_sites({"action": "expect", "sites": ["Camp 9"]})
        self.assertEqual(get_site_state(), "silent")
        decision = self.client.decide_sites({"action": "excuse", "sites": ["Camp 9"]})
        self.assertEqual(get_site_state(), "excused")
        self.client.decide_sites({"action": "undo", "id": decision["id"]})
        self.assertEqual(get_site_state(), "silent")

    def check_https(self) -> None:
        sign_in = self.client.create_sign_in(600)
        origin, fingerprint = sign_in["url"].partition("/#")[0], sign_in["certificate_sha256"]
        content = bytes(7 << 20)
        with Client.from_address(origin.removeprefix("https://"), sign_in["token"], fingerprint=fingerprint.upper()) as guest:
            self.assertEqual(guest.read_output(guest.run_job(make_echo(content))), content)
            with self.assert_refusal("forbidden"):
                guest.set_paused(True)
        with Client.from_address(origin, "wrong", fingerprint=fingerprint) as stranger, self.assert_refusal("unauthorized"):
            stranger.run_job(make_echo(content))
        for wrong_fingerprint in (None, "0" * 64):
            with self.assertRaises(UntrustedServerError):
                Client.from_address(origin, sign_in["token"], fingerprint=wrong_fingerprint).get_status()

    def check_monitoring(self) -> None:
        status = self.client.get_status()
        self.assertEqual([peer["version"] for peer in self.client.get_view()["peers"]], [status["version"]] * 3)
        self.assertEqual(sum(site["present_count"] for site in self.client.get_overview()["sites"]), 3)
        job = self.client.run_job(make_echo(b"latest"))
        self.assertEqual(self.client.get_activity()["recent"][0]["id"], job["id"])
        self.assertIn("ceres_", self.client.get_metrics())

    def check_outbox(self) -> None:
        self.assertEqual(self.client.enqueue_job(make_echo(b"other", "a/b"))["state"], "queued")
        derived_id = self.client.enqueue_job(make_echo(b"queued"))["id"]
        wait_until("only the rejected entry is left", lambda: [entry["state"] for entry in self.client.list_outbox()] == ["rejected"])
        self.assertEqual(self.reader.read_output(self.reader.get_job(derived_id)), b"queued")
        self.client.remove_outbox_entry("a/b")
        self.assertEqual(self.client.list_outbox(), [])

    def check_shared_files(self) -> None:
        published = self.client.publish_file("roads", COPY_TO_STDOUT + b"roads ", file="roads.osm")
        self.assertEqual(self.reader.list_shared_files(), [published])
        self.assertEqual(self.reader.read_shared_file("roads"), COPY_TO_STDOUT + b"roads ")
        job = self.reader.run_job(Submission(BEHAVIORS_MODULE, b"trip", arguments=["", "a b"], environment={"K": "V"}, shared=["roads"], file="trip.txt"))
        self.assertEqual(self.reader.read_output(job), b"roads trip")
        self.assertEqual((job["spec"]["arguments"], job["spec"]["environment"], job["origin"]["file"]), (["", "a b"], {"K": "V"}, "trip.txt"))
        with self.assertRaises(NodeError) as refusal:
            self.client.publish_file("roads", b"other", replaces=["none"])
        self.assertEqual(refusal.exception.code, "version_mismatch")
        self.assertEqual(self.reader.publish_file("roads", b"other", role="data", replaces=[published["digest"]])["version"], 2)
        self.client.unpublish_file("roads")
        self.assertEqual(self.reader.list_shared_files(), [])

    def check_verification(self) -> None:
        outcome = self.client.run_job(Submission(BEHAVIORS_MODULE, COPY_TO_STDOUT, "verified", verify=True))["outcome"]
        self.assertNotEqual(outcome["verifier"], outcome["worker"])
        self.assertTrue(self.reader.get_job("verified")["spec"]["verify"])
        for device_id, expected_count in ((outcome["worker"], 1), (outcome["verifier"], 0)):
            self.assertEqual(len(self.reader.get_job_page("verified", worker=device_id)["jobs"]), expected_count)
        self.client.reinstate_worker(outcome["worker"])
        self.assertEqual(self.client.get_status()["faulty_workers"], [])

    def check_closures(self) -> None:
        road = {"type": "Feature", "properties": {"highway": "primary"}, "geometry": {"type": "LineString", "coordinates": [[2, -1], [2.01, -1]]}}
        trip = Submission("route", json.dumps(road).encode(), arguments=["--from=-1,2", "--to=-1,2.01"])
        self.reader.run_job(trip)
        closure = self.client.add_closure((-1, 2.005), radius_metres=30, note="ford")
        closures = self.reader.list_closures()
        self.assertEqual(self.reader.list_photos("no-flight/")["photos"], [])
        self.assertEqual([(report["id"], report["note"]) for report in closures["reports"]], [(closure["id"], "ford")])
        blocked = self.reader.submit_job(trip, wait_seconds=60)
        self.assertEqual((blocked["spec"]["environment"], blocked["outcome"]["exit_code"]), ({"CERES_CLOSURES": closures["version"]}, 3))
        self.assertEqual(self.reader.run_job(replace(trip, closures="off"))["outcome"]["exit_code"], 0)
        self.client.reopen_closures(closure["id"])
        self.client.rebuild_closures()
        self.assertEqual(self.reader.list_closures()["version"], "none")

    def check_administration(self) -> None:
        self.assertEqual(self.client.get_policy()["invite_generation"], 1)
        with self.assertRaisesRegex(NodeError, "not signed with this mesh's administrator key"):
            self.client.change_policy({"command": "e30=", "signature": ""})
        with self.assert_refusal("invalid_request"):
            self.client.set_drop_filter("no address")
        self.client.set_drop_filter()
        self.assertEqual(self.client.plan_recovery()["step"], "none")
        with self.assert_refusal("invalid_request"):
            self.client.recover_mesh(self.reader.get_status()["device_id"])
        self.assertEqual(self.client.resize_field()["field_size"], 3)
        self.assertFalse(self.nodes[2].client.leave_mesh()["member"])
        self.assertEqual(self.nodes[2].client.change_role("attached")["role"], "attached")

    def test_follow_outlasts_a_restart(self) -> None:
        (node,) = start_mesh(self.enterContext(ExitStack()), 1)
        follower = self.enterContext(Client.from_data_directory(node.data_directory, retry_timeout_seconds=0))
        jobs = self.enterContext(closing(follower.follow_jobs("live/")))
        for job_id in ("other", "live/1"):
            node.client.run_job(make_echo(b"", job_id))
        self.assertEqual(next(jobs)["id"], "live/1")
        node.kill_process()
        with self.assertRaises(UnreachableError):
            follower.get_status()

        def restart_and_submit(*_: object) -> None:
            if warning.call_count == 1:
                node.restart_process()
                node.client.run_job(make_echo(b"", "live/2"))

        with mock.patch("ceres_client.client.logger.warning", side_effect=restart_and_submit) as warning:
            self.assertEqual(next(jobs)["id"], "live/2")
        node.client.run_job(make_echo(b"", "live/3"))
        self.assertEqual(next(jobs)["id"], "live/3")
