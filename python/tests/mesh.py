"""Runs the nodes of the tests. CERES_EXECUTABLE is the path of the ceres program."""

import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from ceres_client import Client

TIMEOUT_SECONDS = 60


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.05)


class Node:
    def __init__(self, data_directory: Path, arguments: list[str]) -> None:
        self.data_directory = data_directory
        self._arguments = arguments
        self._process = self._start_process()
        wait_until("the node listens", (data_directory / "api-address").exists)
        self.client = Client.from_data_directory(data_directory)

    def _start_process(self) -> subprocess.Popen[bytes]:
        flags = ["--no-discovery", "--fault-injection", "--listen=127.0.0.1:0", "--web=127.0.0.1:0", "--workers=1", "--log-level=error"]
        return subprocess.Popen([os.environ["CERES_EXECUTABLE"], "node", "--data-dir", self.data_directory, *flags, *self._arguments])

    def kill_process(self) -> None:
        self._process.kill()
        self._process.wait()

    def restart_process(self) -> None:
        self.kill_process()
        self._process = self._start_process()


def start_mesh(stack: ExitStack, node_count: int) -> list[Node]:
    """Returns ready nodes, which run until `stack` closes."""
    root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    invite_path = root / "invite"
    invite_path.write_bytes(subprocess.check_output([os.environ["CERES_EXECUTABLE"], "init", "--data-dir", root / "0"], stderr=subprocess.DEVNULL))
    nodes: list[Node] = []
    for index in range(node_count):
        arguments = [f"--invite-file={invite_path}", f"--peer={nodes[0].client.get_status()['mesh_address']}"] if nodes else []
        node = Node(root / str(index), arguments)
        stack.callback(node.kill_process)
        stack.enter_context(node.client)
        nodes.append(node)

    def is_ready(node: Node) -> bool:
        status = node.client.get_status()
        return status["ready"] and status["has_majority"] and status["member_count"] == node_count

    wait_until("the mesh is ready", lambda: all(map(is_ready, nodes)))
    return nodes
