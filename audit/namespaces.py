"""Network namespaces that only this process holds, so that they end with it."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator

CLONE_NEWNET = 0x40000000
OWN_NAMESPACE_PATH = "/proc/thread-self/ns/net"


def call_libc(function_name: str, *arguments: int) -> None:
    """Python has os.setns and os.unshare only from 3.12."""
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


@contextlib.contextmanager
def restore_namespace() -> Iterator[None]:
    with open(OWN_NAMESPACE_PATH, "rb") as file:
        try:
            yield
        finally:
            call_libc("setns", file.fileno(), CLONE_NEWNET)


class Namespace:
    def __init__(self) -> None:
        with restore_namespace():
            call_libc("unshare", CLONE_NEWNET)
            self.descriptor = os.open(OWN_NAMESPACE_PATH, os.O_RDONLY)
        self.path = f"/proc/{os.getpid()}/fd/{self.descriptor}"
        self.configure("link set lo up")

    @contextlib.contextmanager
    def enter(self) -> Iterator[None]:
        """Sockets and processes that the block creates belong to the namespace. The block must not await."""
        with restore_namespace():
            call_libc("setns", self.descriptor, CLONE_NEWNET)
            yield

    def run_command(self, *command: str, stdin: str = "") -> str:
        with self.enter():
            return subprocess.run(command, input=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout

    def configure(self, *commands: str) -> None:
        """Run commands of ip(8)."""
        self.run_command("ip", "-batch", "-", stdin="\n".join(commands) + "\n")


# The namespace of each API address that is not in the recorder's own.
NAMESPACES_BY_ENDPOINT: dict[str, Namespace] = {}


def enter_namespace_of(endpoint: str) -> contextlib.AbstractContextManager[None]:
    return NAMESPACES_BY_ENDPOINT[endpoint].enter() if endpoint in NAMESPACES_BY_ENDPOINT else contextlib.nullcontext()
