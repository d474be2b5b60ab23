"""An asyncio HTTP/1.1 client that never retries, so that each request is one entry of the history."""

import asyncio
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Response:
    """status is 0 if no complete response arrived."""

    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes = b""


async def read_response(reader: asyncio.StreamReader) -> Response:
    status_line, *header_lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").strip().split("\r\n")
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in header_lines)}
    chunks = [await reader.readexactly(int(headers.get("content-length", "0")))]
    if headers.get("transfer-encoding") == "chunked":
        while chunk_size := int(await reader.readuntil(b"\r\n"), 16):
            chunks.append((await reader.readexactly(chunk_size + 2))[:-2])
    return Response(int(status_line.split()[1]), headers, b"".join(chunks))


async def send_request(
    address: str, token: str, method: str, path: str, body: bytes = b"", timeout_s: float = 10
) -> Response:
    host, _, port = address.rpartition(":")
    head = (
        f"{method} {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n"
        f"Content-Length: {len(body)}\r\nConnection: close\r\n\r\n"
    )
    try:
        async with asyncio.timeout(timeout_s):
            reader, writer = await asyncio.open_connection(host.strip("[]"), int(port))
            try:
                writer.write(head.encode() + body)
                return await read_response(reader)
            finally:
                writer.transport.abort()
    except (OSError, asyncio.IncompleteReadError):
        return Response()
