"""Checks retries and error handling against a scripted server."""

import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

from ceres_client import Client, NodeError, Submission, UnreachableError

SUBMISSION = Submission("sha256:0", b"input", "a")
SAVED = (202, json.dumps({"id": "a", "state": "saved"}))
COMMITTED = (200, json.dumps({"id": "a", "state": "committed", "outcome": {}}))
NO_RESPONSE = (0, "")


def make_refusal(status: int, code: str) -> tuple[int, str]:
    return status, json.dumps({"error": {"code": code, "message": code, "awaited_devices": ["d1"]}})


class TransportTest(unittest.TestCase):
    def start_server(self, *responses: tuple[int, str], retry_timeout_seconds: float = 30) -> Client:
        """The server appends to `self.requests`, and closes the connection after each response without announcing that."""
        requests: list[str] = []
        self.requests = requests

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", "0")))
                status, body = responses[len(requests)]
                requests.append(f"{self.command} {self.path.partition('?')[0]}")
                self.close_connection = True
                if status != 0:
                    self.wfile.write(f"HTTP/1.1 {status} Status\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())

            do_PUT = do_POST = do_GET  # noqa: N815 (the base class dispatches on these names)

        server = self.enterContext(HTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        return self.enterContext(Client.from_address(f"127.0.0.1:{server.server_port}", "token\r\n", retry_timeout_seconds=retry_timeout_seconds))

    def test_retries_under_the_same_id(self) -> None:
        client = self.start_server(NO_RESPONSE, make_refusal(429, "overloaded"), make_refusal(503, "no_majority"), COMMITTED)
        self.assertEqual(client.run_job(SUBMISSION)["state"], "committed")
        self.assertEqual(self.requests, ["PUT /v1/jobs/a"] * 4)

    def test_resubmits_a_lost_payload_and_replaces_closed_connections(self) -> None:
        client = self.start_server(SAVED, SAVED, make_refusal(503, "payload_lost"), COMMITTED, retry_timeout_seconds=0)
        self.assertEqual(client.run_job(SUBMISSION)["state"], "committed")
        self.assertEqual([request.split()[0] for request in self.requests], ["PUT", "GET", "GET", "PUT"])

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
            self.start_server(NO_RESPONSE, COMMITTED).enqueue_job(Submission("route", shared=["roads"]))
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
