"""Sends requests over a pool of connections, and repeats those whose effect is unknown."""

import json
import os
import random
import time
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from http.client import HTTPException
from io import BytesIO
from ssl import SSLEOFError
from typing import NamedTuple
from urllib.parse import quote, urlencode

from .connection import Connection, Connector
from .errors import CeresError, NodeError, UnreachableError

MAX_BODY_SIZE = 8 << 20
INITIAL_RETRY_DELAY_SECONDS = 0.1
MAX_RETRY_DELAY_SECONDS = 2.0
# A proxy answers 502 or 504 if its node does not.
TRANSIENT_STATUS_CODES = (429, 502, 503, 504)

Query = Mapping[str, str | bool | Sequence[str] | None]


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    query: Query = field(default_factory=dict)
    body: bytes | None = None
    wait_seconds: float = 0
    timeout_seconds: float = 180
    """In addition to `wait_seconds`."""
    is_idempotent: bool = True
    is_retried: bool = True
    """False for an idempotent request that its caller repeats."""

    def count_body_bytes(self) -> int:
        """The length of a buffer such as an array counts its items instead."""
        return 0 if self.body is None else memoryview(self.body).nbytes

    def format_target(self) -> str:
        """Omits the parameters that are None or False."""
        query = {name: "true" if value is True else value for name, value in self.query.items() if value is not None and value is not False}
        if self.wait_seconds > 0:
            query["wait"] = format_duration(self.wait_seconds)
        return f"{self.path}?{urlencode(query, doseq=True)}".removesuffix("?")


class Response(NamedTuple):
    status: int
    content: bytes


def format_duration(seconds: float) -> str:
    return f"{seconds:.3f}s"


def format_path(collection: str, job_id: str, suffix: str = "") -> str:
    """Escapes dots too, so that no intermediary resolves the IDs "." and ".."."""
    return f"/v1/{collection}/{quote(job_id, safe='').replace('.', '%2E')}{suffix}"


def decode_error(response: Response, retry_after: str) -> NodeError:
    try:
        body = json.loads(response.content)
        detail = body.pop("error")
        retry_after_seconds = int(retry_after) if retry_after.isdecimal() else 0
        return NodeError(response.status, detail["code"], detail["message"], detail.get("awaited_devices", []), retry_after_seconds, body or None)
    except (ValueError, LookupError, TypeError, AttributeError):
        return NodeError(response.status, "internal", f"the server answered HTTP {response.status} without a Ceres error: {response.content[:100]!r}", [])


def is_transient_error(error: CeresError) -> bool:
    """Reports whether the same request may succeed later. After payload_lost, only a resubmission helps."""
    return isinstance(error, UnreachableError) or (isinstance(error, NodeError) and error.status in TRANSIENT_STATUS_CODES and error.code != "payload_lost")


class Transport:
    """Safe for concurrent use."""

    def __init__(self, connector: Connector, retry_timeout_seconds: float) -> None:
        self._connector = connector
        self._retry_timeout_seconds = retry_timeout_seconds
        self._pools: dict[int, deque[Connection]] = {}

    @property
    def _idle_connections(self) -> deque[Connection]:
        """Each process has its own, because forked processes that share a socket read each other's responses."""
        return self._pools.setdefault(os.getpid(), deque())

    def close(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle_connections.pop().http.close()

    def send_request(self, request: Request) -> Response:
        """Returns a 2xx response. The retry timeout starts with the first failure."""
        if request.count_body_bytes() > MAX_BODY_SIZE:
            raise ValueError(f"the body has {request.count_body_bytes()} bytes; a program and its input are limited to {MAX_BODY_SIZE}")
        deadline = None
        delay_seconds = INITIAL_RETRY_DELAY_SECONDS
        while True:
            try:
                return self._attempt_request(request)
            except CeresError as error:
                deadline = deadline or time.monotonic() + self._retry_timeout_seconds
                if not (request.is_idempotent and request.is_retried) or not is_transient_error(error) or time.monotonic() >= deadline:
                    raise
                retry_after_seconds = error.retry_after_seconds if isinstance(error, NodeError) else 0
            time.sleep(retry_after_seconds + random.uniform(delay_seconds / 2, delay_seconds))
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _attempt_request(self, request: Request) -> Response:
        try:
            if request.is_idempotent:
                # The pool may be empty, or the node may have closed the idle connection.
                with suppress(IndexError, ConnectionError):
                    return self._exchange_messages(self._idle_connections.pop(), request)
            return self._exchange_messages(self._connector.open_connection(), request)
        except (OSError, HTTPException) as error:
            # A NAT or firewall that has dropped this connection has dropped the idle ones too, and each would take a whole timeout.
            self.close()
            raise UnreachableError(f"no response from the node: {error}") from error

    def _exchange_messages(self, connection: Connection, request: Request) -> Response:
        http = connection.http
        try:
            if http.sock is not None:
                http.sock.settimeout(max(request.wait_seconds, 0) + request.timeout_seconds)
            is_sent = False
            headers = {"Authorization": f"Bearer {connection.token}"}
            if request.body is not None:
                headers["Content-Length"] = str(request.count_body_bytes())
            # The timeout applies to each block of a file, but to the whole of a bytes object.
            body = None if request.body is None else BytesIO(request.body)
            # A node that refuses a request may answer and close the connection before the end of the body.
            with suppress(ConnectionError, SSLEOFError):
                http.request(request.method, request.format_target(), body, headers)
                is_sent = True
            http_response = http.getresponse()
            # http.client takes the end of the connection for the end of the headers, and then of the body.
            # The node's HTTP library sends its 431 without a length.
            if http_response.length is None and not http_response.chunked and http_response.status != HTTPStatus.REQUEST_HEADER_FIELDS_TOO_LARGE:
                raise HTTPException("the response has neither a length nor chunks, so it may be truncated")
            response = Response(http_response.status, http_response.read())
        except BaseException:
            http.close()
            raise
        # A request that is not idempotent takes no connection from the pool, so it adds none.
        if request.is_idempotent and is_sent and not http_response.will_close:
            self._idle_connections.append(connection)
        else:
            http.close()
        if response.status >= 300:
            raise decode_error(response, http_response.getheader("Retry-After", ""))
        return response
