"""Checks which requests share a connection."""

import os
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import Mock, patch

from ceres_client import Client
from ceres_client.connection import Connection
from ceres_client.transport import Request, Transport


class PortHandler(BaseHTTPRequestHandler):
    """Answers with the client's port."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        port = str(self.client_address[1])
        self.wfile.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(port)}\r\n\r\n{port}".encode())

    do_POST = do_GET  # noqa: N815 (the base class dispatches on this name)


class PoolTest(unittest.TestCase):
    def setUp(self) -> None:
        server = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), PortHandler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        self.client = self.enterContext(Client.from_address(f"127.0.0.1:{server.server_port}", "token"))

    def test_forked_process_opens_its_own_connection(self) -> None:
        port = self.client.get_metrics()
        with patch("os.getpid", return_value=os.getpid() + 1), self.client:
            self.assertNotEqual(self.client.get_metrics(), port)
        self.assertEqual(self.client.get_metrics(), port)

    def test_request_that_is_not_idempotent_adds_no_idle_connection(self) -> None:
        port = self.client.get_metrics()
        self.client.resize_field()
        self.assertEqual(self.client.get_metrics(), port)


class DroppedConnectionTest(unittest.TestCase):
    def test_retry_after_a_timeout_opens_a_new_connection(self) -> None:
        def make_connection() -> Connection:
            return Connection(Mock(**{"getresponse.return_value": Mock(status=200, will_close=False)}), "token")

        transport = Transport(Mock(open_connection=make_connection), retry_timeout_seconds=600)
        dropped_connections = [Mock(**{"getresponse.side_effect": TimeoutError}) for _ in range(3)]
        transport._idle_connections.extend(Connection(http, "token") for http in dropped_connections)
        self.assertEqual(transport.send_request(Request("GET", "/")).status, 200)
        self.assertEqual([http.request.call_count for http in dropped_connections], [0, 0, 1])
