#!/usr/bin/env python3
"""A Ceres client that needs only the standard library of Python 3.9 or later.

As a command, it runs one job and writes its output to stdout:

    python3 ceres_client.py DATA_DIRECTORY PROGRAM INPUT_FILE JOB_ID

PROGRAM is a WebAssembly file or the name of a built-in program.
"""

from __future__ import annotations

import argparse
import hashlib
import hmac
import http.client
import json
import random
import secrets
import sys
import time
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlencode

POLL_SECONDS = 20
SOCKET_TIMEOUT_SECONDS = POLL_SECONDS + 60
MAX_RETRY_DELAY_SECONDS = 2.0


class CeresError(Exception):
    """An error response. `code` is one of the error codes in docs/api.md."""

    def __init__(self, status: int, code: str, message: str, retry_after_seconds: float) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.retry_after_seconds = retry_after_seconds


@dataclass(frozen=True)
class Outcome:
    """A job's one committed outcome. `limit` names the exceeded limit, if any."""

    limit: str | None
    exit_code: int
    output: bytes
    stderr: str


@dataclass(frozen=True)
class Client:
    """A client of the node at `address` (HOST:PORT)."""

    address: str
    token: str
    retry_timeout_seconds: float = 60.0
    verifies_node: bool = False

    @classmethod
    def from_data_directory(cls, data_directory: Path) -> Client:
        """The address file outlives a crash, so this client verifies the node on each connection."""
        address, token = ((data_directory / name).read_text().strip() for name in ("api-address", "api-token"))
        return cls(address, token, verifies_node=True)

    def upload_program(self, module: bytes) -> str:
        """Store a module on the node and return its digest."""
        return str(json.loads(self._retry_request("POST", "/v1/programs", module))["digest"])

    def install_builtin_program(self, name: str) -> str:
        """Store one of the node's built-in programs and return its digest."""
        return str(json.loads(self._retry_request("POST", "/v1/programs?" + urlencode({"builtin": name})))["digest"])

    def run_job(self, job_id: str, program_digest: str, job_input: bytes) -> Outcome:
        """Submit a job and wait for its outcome. Repeating `job_id` returns the first outcome."""
        path = "/v1/jobs/" + quote(job_id, safe="")
        query = urlencode({"program": program_digest, "wait": f"{POLL_SECONDS}s"})
        job = json.loads(self._retry_request("PUT", f"{path}?{query}", job_input))
        while job["state"] != "committed":
            job = json.loads(self._retry_request("GET", f"{path}?wait={POLL_SECONDS}s"))
        outcome = job["outcome"]
        output = self._retry_request("GET", f"{path}/output")
        if hashlib.sha256(output).hexdigest() != outcome["output_sha256"]:
            raise ValueError(f"output of job {job_id!r} does not match SHA-256 {outcome['output_sha256']}")
        return Outcome(outcome.get("limit"), outcome["exit_code"], output, outcome["stderr"])

    def _retry_request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        """Repeat a request while its effect is unknown. The job ID makes that safe."""
        deadline = time.monotonic() + self.retry_timeout_seconds
        delay_seconds = 0.1
        while True:
            try:
                return self._send_request(method, path, body)
            except CeresError as error:
                if error.status not in (429, 503) or time.monotonic() >= deadline:
                    raise
                time.sleep(error.retry_after_seconds)
            except (OSError, http.client.HTTPException):
                if time.monotonic() >= deadline:
                    raise
            time.sleep(random.uniform(delay_seconds / 2, delay_seconds))
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    def _verify_node(self, connection: http.client.HTTPConnection) -> None:
        """Require a proof that the server has the token already, and keep `connection` from reconnecting."""
        nonce = secrets.token_hex(16)
        connection.request("GET", f"/v1/proof?nonce={nonce}")
        connection.auto_open = 0
        expected = hmac.new(self.token.encode(), f"proof {self.address} {nonce}".encode(), "sha256").hexdigest().encode()
        if not hmac.compare_digest(connection.getresponse().read(len(expected)), expected):
            raise ConnectionError(f"the server at {self.address} is not the node of this data directory")

    def _send_request(self, method: str, path: str, body: bytes | None) -> bytes:
        with closing(http.client.HTTPConnection(self.address, timeout=SOCKET_TIMEOUT_SECONDS)) as connection:
            if self.verifies_node:
                self._verify_node(connection)
            connection.request(method, path, body, {"Authorization": f"Bearer {self.token}"})
            response = connection.getresponse()
            content = response.read()
        if response.status >= 400:
            error = json.loads(content)["error"]
            raise CeresError(response.status, error["code"], error["message"], float(response.getheader("Retry-After", "0")))
        return content


def main() -> None:
    parser = argparse.ArgumentParser(description="Run one Ceres job and write its output to stdout.")
    parser.add_argument("data_directory", type=Path)
    parser.add_argument("program", type=Path, help="a WebAssembly file, or the name of a built-in program")
    parser.add_argument("input_file", type=Path)
    parser.add_argument("job_id")
    arguments = parser.parse_args()
    try:
        client = Client.from_data_directory(arguments.data_directory)
        if arguments.program.is_file():
            digest = client.upload_program(arguments.program.read_bytes())
        else:
            digest = client.install_builtin_program(str(arguments.program))
        outcome = client.run_job(arguments.job_id, digest, arguments.input_file.read_bytes())
    except (CeresError, OSError) as error:
        sys.exit(f"error: {error}")
    sys.stdout.buffer.write(outcome.output)
    if outcome.limit is not None:
        sys.exit(f"not counted: the job exceeded its {outcome.limit} limit")
    if outcome.exit_code != 0:
        sys.exit(f"not counted: the job exited with code {outcome.exit_code}: {outcome.stderr!r}")


if __name__ == "__main__":
    main()
