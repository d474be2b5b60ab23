"""Checks retries and error handling against a scripted server."""

import array
import json
import socket
import threading
import time
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import cast
from unittest import mock

from ceres_client import Client, NodeError, Submission, UnreachableError
from ceres_client.connection import make_address_connector
from ceres_client.transport import Request, Transport

SUBMISSION = Submission("sha256:0", b"input", "a")
SAVED = (202, json.dumps({"id": "a", "state": "saved"}))
COMMITTED = (200, json.dumps({"id": "a", "state": "committed", "outcome": {}}))
NO_RESPONSE = (0, "")
NO_BUILTINS = (200, json.dumps({"builtin": []}))


def make_refusal(status: int, code: str) -> tuple[int, str]:
    return status, json.dumps({"error": {"code": code, "message": code, "awaited_devices": ["d1"]}})


def make_shared_list(name: str, kind: str, digest: str) -> tuple[int, str]:
    return 200, json.dumps({"files": [{"name": name, "kind": kind, "digest": digest}]})


class TransportTest(unittest.TestCase):
    def start_server(self, *responses: tuple[int, str], retry_timeout_seconds: float = 30) -> Client:
        """The server appends to `self.requests`, and closes the connection after each response without announcing that. Status 0 sends only the text."""
        requests: list[str] = []
        targets: list[str] = []
        bodies: list[bytes] = []
        self.requests, self.targets, self.bodies = requests, targets, bodies

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                bodies.append(self.rfile.read(int(self.headers.get("Content-Length", "0"))))
                status, body = responses[len(requests)]
                requests.append(f"{self.command} {self.path.partition('?')[0]}")
                targets.append(self.path)
                self.close_connection = True
                if status != 0:
                    self.wfile.write(f"HTTP/1.1 {status} Status\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
                else:
                    self.wfile.write(body.encode())

            do_DELETE = do_PUT = do_POST = do_GET  # noqa: N815 (the base class dispatches on these names)

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return self.enterContext(Client.from_address(f"127.0.0.1:{server.server_port}", "token\r\n", retry_timeout_seconds=retry_timeout_seconds))

    def test_retries_under_the_same_id(self) -> None:
        client = self.start_server(NO_RESPONSE, make_refusal(429, "overloaded"), make_refusal(503, "no_majority"), COMMITTED)
        self.assertEqual(client.run_job(SUBMISSION)["state"], "committed")
        self.assertEqual(self.requests, ["PUT /v1/jobs/a"] * 4)

    def test_retries_after_the_errors_of_a_proxy(self) -> None:
        client = self.start_server((502, "Bad Gateway"), (504, "Gateway Timeout"), COMMITTED)
        self.assertEqual(client.run_job(SUBMISSION)["state"], "committed")

    def test_sends_every_byte_of_a_buffer(self) -> None:
        samples = array.array("f", range(1000))
        self.start_server(COMMITTED).run_job(Submission("sha256:0", cast(bytes, samples), "a"))
        self.assertEqual(self.bodies, [samples.tobytes()])

    def test_upload_that_advances_outlasts_its_timeout(self) -> None:
        chunk_size, chunk_count = 1 << 17, 64

        class Handler(BaseHTTPRequestHandler):
            def do_PUT(self) -> None:
                for _ in range(chunk_count):
                    time.sleep(0.1)
                    self.rfile.read(chunk_size)
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
        # Small buffers keep the client sending for as long as the server reads.
        server.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, chunk_size)
        threading.Thread(target=server.handle_request, daemon=True).start()
        connection = make_address_connector(f"127.0.0.1:{server.server_port}", "token", None).open_connection()
        connection.http.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, chunk_size)
        transport = Transport(mock.Mock(open_connection=lambda: connection), 0)
        self.addCleanup(transport.close)
        request = Request("PUT", "/", body=bytes(chunk_size * chunk_count), timeout_seconds=4, is_retried=False)
        self.assertEqual(transport.send_request(request).status, 200)

    def test_resubmits_a_lost_payload_and_replaces_closed_connections(self) -> None:
        client = self.start_server(SAVED, SAVED, make_refusal(503, "payload_lost"), COMMITTED, retry_timeout_seconds=0)
        self.assertEqual(client.run_job(SUBMISSION)["state"], "committed")
        self.assertEqual([request.split()[0] for request in self.requests], ["PUT", "GET", "GET", "PUT"])

    def test_resolves_names_once(self) -> None:
        lookups = NO_BUILTINS, make_shared_list("resize", "program", "sha256:1"), make_shared_list("floods", "input", "sha256:2")
        client = self.start_server(*lookups, NO_RESPONSE, SAVED, make_refusal(503, "payload_lost"), COMMITTED)
        client.run_job(Submission("resize", shared=["floods"]))
        submissions = [target.partition("&wait")[0] for target in self.targets if target.startswith("/v1/jobs?")]
        self.assertEqual(submissions, ["/v1/jobs?program=sha256%3A1&shared=sha256%3A2"] * 3)

    def test_changes_a_name_under_one_request_id(self) -> None:
        client = self.start_server(NO_RESPONSE, (200, "{}"), NO_RESPONSE, (204, ""))
        client.publish_file("floods", b"content")
        client.unpublish_file("floods")
        first, _, second, _ = self.targets
        self.assertEqual(self.targets, [first, first, second, second])
        self.assertNotEqual(first, second)

    def test_retries_a_response_that_ends_within_its_headers(self) -> None:
        for prefix in ("HTTP/1.1 200 OK\r\n", "HTTP/1.1 200 OK\r\nContent-Length: ", "HTTP/1.1 503 Service"):
            with self.subTest(prefix):
                self.assertEqual(self.start_server((0, prefix), (200, "content")).read_shared_file("floods"), b"content")

    def test_does_not_retry_a_431_without_a_length(self) -> None:
        client = self.start_server((0, "HTTP/1.1 431 Request Header Fields Too Large\r\nConnection: close\r\n\r\nToo Large"), COMMITTED)
        with self.assertRaisesRegex(NodeError, "Too Large"):
            client.run_job(SUBMISSION)

    def test_unavailable_output_delays_no_other_followed_job(self) -> None:
        page = (200, json.dumps({"jobs": [{"id": job_id, "state": "committed"} for job_id in "ba"], "failed_shards": []}))
        restored = (200, json.dumps({"id": "b", "outcome": {}}))
        jobs = self.start_server(page, make_refusal(503, "output_unavailable"), COMMITTED, page, restored).follow_jobs(concurrency=1)
        with self.assertLogs("ceres_client"):
            self.assertEqual([next(jobs)["id"], next(jobs)["id"]], ["a", "b"])
        jobs.close()
        self.assertEqual(self.requests, ["GET /v1/jobs", "GET /v1/jobs/b", "GET /v1/jobs/a", "GET /v1/jobs", "GET /v1/jobs/b"])

    def test_retry_timeout_raises_the_cause(self) -> None:
        with self.assertRaises(NodeError) as caught:
            self.start_server(make_refusal(503, "shard_blocked"), retry_timeout_seconds=0).get_job("a")
        self.assertEqual((caught.exception.code, caught.exception.awaited_devices), ("shard_blocked", ["d1"]))

    def test_does_not_repeat_a_recovery(self) -> None:
        with self.assertRaises(UnreachableError):
            self.start_server(NO_RESPONSE, COMMITTED).recover_mesh()
        self.assertEqual(self.requests, ["POST /v1/recovery"])

    def test_does_not_repeat_a_queued_job_with_a_random_id(self) -> None:
        with self.assertRaises(UnreachableError):
            self.start_server(NO_RESPONSE, COMMITTED).enqueue_job(Submission("sha256:0", shared=["roads"]))
        self.assertEqual(self.requests, ["POST /v1/outbox"])

    def test_foreign_404_is_not_a_missing_job(self) -> None:
        for body in ("<html>", "[]", "{}", '{"error": "text"}'):
            with self.subTest(body), self.assertRaises(NodeError) as caught:
                self.start_server((404, body)).get_job("a")
            self.assertEqual(caught.exception.code, "internal")

    def test_refuses_unsafe_or_malformed_settings(self) -> None:
        for address, token, fingerprint, expected_message in (
            ("node.invalid:7421", "token", None, "not loopback"),
            ("http://127.0.0.1:1", "token", "0" * 64, "needs https"),
            ("127.0.0.1:1", "token", "", "64 hexadecimal digits"),
            ("https://127.0.0.1:1/#token", "token", None, "address is malformed"),
            ("127.0.0.1:1", "a\nb", None, "token is malformed"),
        ):
            with self.subTest(expected_message), self.assertRaisesRegex(ValueError, expected_message):
                Client.from_address(address, token, fingerprint=fingerprint)
