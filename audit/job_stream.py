"""One open POST /v1/job-stream, which concurrent clients share. It never repeats a job."""

import asyncio
import contextlib
import json

from .replies import JSONObject
from .transport import format_head, open_connection, read_chunks, read_head


class JobStream:
    def __init__(self, address: str, token: str) -> None:
        self.line_count = 0
        self.unsent_lines: asyncio.Queue[bytes] = asyncio.Queue()
        self.answers: dict[int, asyncio.Future[bytes]] = {}
        self.task = asyncio.create_task(self.run_request(address, token))

    def send_line(self, request: JSONObject) -> int:
        self.unsent_lines.put_nowait(json.dumps(request).encode() + b"\n")
        self.line_count += 1
        return self.line_count

    async def submit_job(self, request: JSONObject, timeout_s: float) -> bytes:
        """Return the line that answers request. It is empty if the stream ends first, or if timeout_s cancels the job."""
        line_number = self.send_line(request)
        answer = self.answers[line_number] = asyncio.get_running_loop().create_future()
        await asyncio.wait([answer, self.task], timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        if answer.done():
            return bytes(answer.result())
        self.send_line({"cancel": line_number})
        return b""

    def raise_error(self) -> None:
        """Raise the error of a stream that had an invalid answer, such as a second one for a line."""
        if self.task.done():
            self.task.result()

    def has_ended(self) -> bool:
        self.raise_error()
        return self.task.done()

    async def write_lines(self, writer: asyncio.StreamWriter) -> None:
        while True:
            line = await self.unsent_lines.get()
            writer.write(b"%x\r\n%s\r\n" % (len(line), line))

    async def read_answers(self, reader: asyncio.StreamReader) -> None:
        if (await read_head(reader)).status != 200:
            return
        partial_line = b""
        async for chunk in read_chunks(reader):
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            for line in lines:
                self.answers.pop(json.loads(line)["line"]).set_result(line)

    async def run_request(self, address: str, token: str) -> None:
        with contextlib.suppress(OSError, asyncio.IncompleteReadError):
            async with open_connection(address) as (reader, writer):
                writer.write(format_head(address, token, "POST", "/v1/job-stream", "Transfer-Encoding: chunked"))
                writing = asyncio.create_task(self.write_lines(writer))
                try:
                    await self.read_answers(reader)
                finally:
                    writing.cancel()
