"""An asyncio HTTP/1.1 client that never retries, so that each request is one entry of the history."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator
from dataclasses import dataclass, field, replace

from .namespaces import NAMESPACES_BY_ENDPOINT, Namespace


@dataclass(frozen=True)
class Response:
    """status is 0 if no complete response arrived."""

    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes = b""


async def connect_in_namespace(namespace: Namespace, host: str, port: int) -> socket.socket:
    with contextlib.ExitStack() as cleanup:
        with namespace.enter():
            connection = cleanup.enter_context(socket.socket())
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, (host, port))
        cleanup.pop_all()
    return connection


@contextlib.asynccontextmanager
async def open_connection(address: str) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
    host, _, port = address.rpartition(":")
    if address in NAMESPACES_BY_ENDPOINT:
        reader, writer = await asyncio.open_connection(sock=await connect_in_namespace(NAMESPACES_BY_ENDPOINT[address], host, int(port)))
    else:
        reader, writer = await asyncio.open_connection(host.strip("[]"), int(port))
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


def format_head(address: str, token: str, method: str, path: str, framing_header: str) -> bytes:
    return (f"{method} {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n{framing_header}\r\nConnection: close\r\n\r\n").encode()


async def read_head(reader: asyncio.StreamReader) -> Response:
    status_line, *header_lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in header_lines)}
    return Response(int(status_line.split()[1]), headers)


async def read_chunks(reader: asyncio.StreamReader) -> AsyncIterator[bytes]:
    while chunk_size := int(await reader.readuntil(b"\r\n"), 16):
        yield (await reader.readexactly(chunk_size + 2))[:-2]


async def read_response(reader: asyncio.StreamReader) -> Response:
    head = await read_head(reader)
    if head.headers.get("transfer-encoding") == "chunked":
        return replace(head, body=b"".join([chunk async for chunk in read_chunks(reader)]))
    return replace(head, body=await reader.readexactly(int(head.headers.get("content-length", "0"))))


async def send_request(address: str, token: str, method: str, path: str, body: bytes = b"", timeout_s: float = 10) -> Response:
    try:
        async with asyncio.timeout(timeout_s), open_connection(address) as (reader, writer):
            writer.write(format_head(address, token, method, path, f"Content-Length: {len(body)}") + body)
            return await read_response(reader)
    except (OSError, asyncio.IncompleteReadError):
        return Response()
