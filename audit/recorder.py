"""Sends an open-loop mix of client behaviours to a set of endpoints, and records every call."""

import asyncio
import base64
import itertools
import json
import random
import re
from collections import Counter
from collections.abc import Callable, Coroutine
from urllib.parse import quote, urlencode

from . import guest
from .guest import Job, Mode, Parameters
from .history import Call, ExecutionCount, HistoryWriter, Listing, get_time
from .job_stream import JobStream
from .replies import MAX_INLINE_OUTPUT_SIZE, JSONObject, convert_stream_answer, decode_response, decode_summary
from .transport import Response, send_request

MAX_CLIENT_COUNT = 6000
MAX_SUBMIT_ATTEMPTS = 4
READ_BACK_CONCURRENCY = 400
READ_BACK_TIMEOUT_S = 70
LISTING_INTERVAL_S = 15
LISTING_TIMEOUT_S = 60
RETRY_DELAY_S = 0.5
RESPONSE_TIMEOUT_S = 10
STREAMED_SHARE = 0.5
MAX_STREAMED_INPUT_SIZE = 32 * 1024
MAX_CANCEL_DELAY_S = 0.2
BOUNDARY_SIZES = (24, 1171, 32767, 32768, 32769, 65535, 65536, 65537)
ODD_ID_SUFFIXES = (
    "/", "//", "/.", "/..", "/../x", "/output", "/description", "%2F", "%", "?wait=1s", "#", " ", "+", "\\", '"outcome":{',
    "\x00", "\n", "\x1b[2J", "a", "A", "\u00e9", "e\u0301", "\u2028", "\ufffd", "\U0001f30a", "<script>",
)  # fmt: skip
# These differ, but collide if a node joins, trims, sorts or normalizes them.
SIMILAR_PARAMETERS = (
    *(Parameters(arguments) for arguments in [(), ("",), ("", ""), ("ab",), ("a", "b"), ("b", "a"), ("a b",), ("a,b",), ("a=b",), ("\u00e9",), ("e\u0301",)]),
    *(Parameters((), environment) for environment in [{"a": "b"}, {"a": ""}, {"a": "b=c"}, {"a": "b", "c": "d"}, {"a": "b\nc=d"}]),
    *(Parameters(arguments, is_verified=True) for arguments in [(), ("",), ("ab",)]),
)
Client = Callable[[str], Coroutine[None, None, None]]


class Recorder:
    def __init__(self, tokens: dict[str, str], history: HistoryWriter, seed: int) -> None:
        """tokens maps each API address to its token. The caller may update it during a run."""
        self.tokens = tokens
        self.history = history
        self.generator = random.Random(seed)
        self.prefix = f"audit/{random.SystemRandom().getrandbits(32):08x}/"
        self.client_count = 0
        self.skipped_client_count = 0
        self.clients: set[asyncio.Task[object]] = set()
        self.submitters: dict[str, str] = {}
        self.saved_ids: set[str] = set()
        self.large_output_ids: set[str] = set()
        self.recent_jobs: list[tuple[str, Job]] = []
        self.shared_inputs: list[bytes] = []
        self.streams: dict[str, JobStream] = {}
        self.is_stopping = False

    def choose_endpoint(self, excluded: tuple[str, ...] = ()) -> str:
        """Choose an endpoint with a Zipf distribution of exponent 0.5."""
        addresses = list(self.tokens)
        while True:
            address = addresses[int(self.generator.random() ** 2 * len(addresses))]
            if address not in excluded or len(addresses) <= len(excluded):
                return address

    def choose_job(self) -> Job:
        generator = self.generator
        mode, input_size, parameter = generator.choices(
            [
                (Mode.DIGEST, generator.randint(1024, 16384), 0),
                (Mode.SPIN, 1024, generator.randint(5000, 40000)),
                (Mode.ECHO, generator.choice(BOUNDARY_SIZES), generator.randint(0, 1)),
                # With parameter 1, the output and the input are one blob.
                (Mode.ECHO, generator.randint(66000, 400000), generator.randint(0, 1)),
                (Mode.EXIT, 100, generator.randint(1, 125)),
                (Mode.TRAP, 100, 0),
                (Mode.EXCEED_MEMORY, 100, 0),
                (Mode.EXCEED_OUTPUT, 100, 0),
                (Mode.EXCEED_TIME, 100, 0),
            ],
            weights=[880, 25, 30, 15, 20, 15, 10, 4, 1],
        )[0]
        return guest.create_job(generator, mode, input_size, parameter, has_new_program=generator.random() < 0.02)

    async def send(self, endpoint: str, method: str, path: str, body: bytes = b"", timeout_s: float = 10) -> Response:
        return await send_request(endpoint, self.tokens[endpoint], method, path, body, timeout_s)

    async def record_call(self, call: Call, method: str, suffix: str, body: bytes, wait_s: int) -> Call:
        path = f"/v1/jobs/{quote(call.job_id, safe='')}{suffix}"
        return self.record_response(call, await self.send(call.endpoint, method, path, body, wait_s + RESPONSE_TIMEOUT_S))

    async def record_streamed_call(self, call: Call, job: Job, wait_s: int, timeout_s: float) -> Call:
        if call.endpoint not in self.streams or self.streams[call.endpoint].has_ended():
            self.streams[call.endpoint] = JobStream(call.endpoint, self.tokens[call.endpoint])
        call.is_streamed = True
        encoded_input = base64.b64encode(job.input).decode()
        request: JSONObject = {"id": call.job_id, "program": job.program_digest, "input": encoded_input, "wait": f"{wait_s}s", "file": call.submitted_file}
        request |= {"arguments": job.parameters.arguments, "environment": job.parameters.environment, "shared": job.parameters.list_shared_digests()}
        request["verify"] = job.parameters.is_verified
        return self.record_response(call, convert_stream_answer(await self.streams[call.endpoint].submit_job(request, timeout_s)))

    def record_response(self, call: Call, response: Response) -> Call:
        call.end = get_time()
        decode_response(call, response)
        self.history.append(call)
        if call.spec or call.result:
            self.saved_ids.add(call.job_id)
        return call

    async def put_job(self, job_id: str, job: Job, wait_s: int, endpoint: str = "", cancel_delay_s: float = 0) -> Call:
        """Submit job by a PUT or in the endpoint's job stream, which cancels it after a nonzero cancel_delay_s."""
        is_streamed = len(job.input) <= MAX_STREAMED_INPUT_SIZE and (cancel_delay_s > 0 or self.generator.random() < STREAMED_SHARE)
        endpoint = endpoint or self.choose_endpoint()
        self.submitters.setdefault(job_id, endpoint)
        if job.input[0] == Mode.ECHO and len(job.input) > MAX_INLINE_OUTPUT_SIZE // 2:
            self.large_output_ids.add(job_id)
        for _ in range(2):
            call = Call("put", job_id, endpoint, get_time(), submitted_spec=job.spec, expected_result=job.expected_result)
            call.submitted_file = f"{self.generator.getrandbits(32):08x}.bin"
            if is_streamed:
                await self.record_streamed_call(call, job, wait_s, cancel_delay_s or wait_s + RESPONSE_TIMEOUT_S)
            else:
                parameters = {"arg": job.parameters.arguments, "env": job.parameters.list_variables()[::-1], "shared": job.parameters.list_shared_digests()}
                parameters["verify"] = ["true"] if job.parameters.is_verified else []
                query = urlencode({"program": job.program_digest, "wait": f"{wait_s}s", "file": call.submitted_file, **parameters}, doseq=True)
                await self.record_call(call, "PUT", f"?{query}", job.input, wait_s)
            if call.status != 422:
                break
            await self.send(endpoint, "POST", "/v1/programs", job.module)
        return call

    async def read_job(self, job_id: str, wait_s: int = 0, endpoint: str = "", operation: str = "get", is_poll: bool = False) -> Call:
        call = Call(operation, job_id, endpoint or self.choose_endpoint(), get_time(), is_poll=is_poll)
        call.is_final = self.is_stopping
        suffix = {"get": f"?wait={wait_s}s", "output": f"/output?wait={wait_s}s", "description": "/description"}[operation]
        return await self.record_call(call, "GET", suffix, b"", wait_s)

    async def poll_until_committed(self, job_id: str) -> None:
        delay_s = 0.1
        while not self.is_stopping and not (await self.read_job(job_id, 3, is_poll=True)).result:
            await asyncio.sleep(delay_s)
            delay_s = min(2 * delay_s, 3)

    async def submit_with_retries(self, job_id: str, job: Job, wait_s: int) -> None:
        for attempt in range(MAX_SUBMIT_ATTEMPTS):
            call = await self.put_job(job_id, job, wait_s)
            if call.spec or self.is_stopping:
                break
            await asyncio.sleep(RETRY_DELAY_S * attempt)
        if call.spec:
            self.recent_jobs = [*self.recent_jobs[-999:], (job_id, job)]
            # This read begins directly after the acknowledgement, when a stale answer is most likely.
            await self.read_job(job_id, operation=self.generator.choice(["get", "get", "output"]))
            if not call.result:
                await self.poll_until_committed(job_id)

    async def submit_and_wait(self, job_id: str) -> None:
        await self.submit_with_retries(job_id, self.choose_job(), 10)

    async def submit_once_and_read(self, job_id: str) -> None:
        call = await self.put_job(job_id, self.choose_job(), 0)
        if (await self.read_job(job_id)).spec or call.spec:
            await self.poll_until_committed(job_id)

    async def submit_and_leave(self, job_id: str) -> None:
        """Submit a job that outlasts its receipt, and send no read that could drive it to its commit."""
        await self.put_job(job_id, guest.create_job(self.generator, Mode.SPIN, 1024, 30000, has_new_program=True), 0)

    async def cancel_and_resubmit(self, job_id: str) -> None:
        await self.put_job(job_id, self.choose_job(), 10, cancel_delay_s=self.generator.uniform(0.001, MAX_CANCEL_DELAY_S))
        await self.submit_and_wait(job_id)

    async def race_inputs(self, job_id: str) -> None:
        submissions = [self.submit_with_retries(job_id, self.choose_job(), wait_s) for wait_s in (0, 0, 10)]
        await asyncio.gather(*submissions)

    async def race_parameters(self, job_id: str) -> None:
        """Submit one program and input with three choices of arguments, environment and shared inputs."""
        job = guest.create_job(self.generator, Mode.PARAMETERS, 100)
        shared = [Parameters(shared_inputs=inputs) for count in (1, 2) for inputs in itertools.product(self.shared_inputs, repeat=count)]
        choices = self.generator.choices([*SIMILAR_PARAMETERS, *shared, *shared], k=3)
        await asyncio.gather(*(self.submit_with_retries(job_id, guest.add_parameters(job, choice), wait_s) for choice, wait_s in zip(choices, (0, 0, 10))))

    async def read_during_submission(self, job_id: str) -> None:
        async def read_repeatedly(operation: str) -> None:
            for _ in range(4):
                await self.read_job(job_id, operation=operation)

        submission = self.submit_with_retries(job_id, self.choose_job(), 0)
        await asyncio.gather(submission, read_repeatedly("get"), read_repeatedly("description"))
        await self.read_job(job_id, operation="description")

    async def resubmit(self, _: str) -> None:
        if self.recent_jobs:
            job_id, job = self.generator.choice(self.recent_jobs)
            await self.put_job(job_id, self.generator.choice([job, self.choose_job()]), self.generator.choice([0, 5]))

    async def read_old_job(self, _: str) -> None:
        if self.recent_jobs:
            job_id = self.generator.choice(self.recent_jobs)[0]
            await self.read_job(job_id)
            await self.read_job(job_id, operation="description")

    async def read_unknown_id(self, job_id: str) -> None:
        await self.read_job(job_id)

    async def submit_odd_ids(self, job_id: str) -> None:
        """Submit IDs that collide if a node normalizes, unescapes or truncates them."""
        job_ids = [job_id + suffix for suffix in self.generator.sample(ODD_ID_SUFFIXES, 3)]
        job_ids += [job_id, job_id.ljust(255, "x") + "0", job_id.ljust(255, "x") + "1"]
        await asyncio.gather(*map(self.submit_and_wait, job_ids))

    def create_job_id(self) -> str:
        self.client_count += 1
        return f"{self.prefix}{self.client_count}-"

    def start_client(self, coroutine: Coroutine[None, None, object]) -> None:
        def remove_unless_failed(task: asyncio.Task[object]) -> None:
            if task.cancelled() or task.exception() is None:
                self.clients.discard(task)

        task = asyncio.create_task(coroutine)
        self.clients.add(task)
        task.add_done_callback(remove_unless_failed)

    async def generate_load(self, rate: float) -> None:
        """Start rate clients a second, with Poisson arrivals, until cancelled."""
        weights: dict[Client, int] = {
            self.submit_and_wait: 38, self.submit_once_and_read: 18, self.submit_and_leave: 2, self.race_inputs: 8,
            self.read_during_submission: 5, self.resubmit: 12, self.read_old_job: 12, self.read_unknown_id: 4,
            self.submit_odd_ids: 1, self.cancel_and_resubmit: 2, self.race_parameters: 6,
        }  # fmt: skip
        start_time = next_listing_time = get_time()
        while True:
            start_time += self.generator.expovariate(rate)
            if start_time > get_time():
                await asyncio.sleep(start_time - get_time())
            if len(self.clients) >= MAX_CLIENT_COUNT:
                self.skipped_client_count += 1
            elif start_time > next_listing_time:
                next_listing_time += LISTING_INTERVAL_S
                self.start_client(self.list_jobs())
            else:
                client = self.generator.choices(list(weights), list(weights.values()))[0]
                self.start_client(client(self.create_job_id()))

    async def list_jobs(self) -> None:
        """Record one listing, with each page from a random endpoint."""
        listing = Listing(self.prefix, get_time(), 0, [])
        query = {"prefix": self.prefix}
        was_stopping = self.is_stopping
        while get_time() < listing.start + LISTING_TIMEOUT_S and was_stopping == self.is_stopping:
            endpoint, start = self.choose_endpoint(), get_time()
            response = await self.send(endpoint, "GET", "/v1/jobs?" + urlencode(query))
            if response.status != 200:
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            listing.endpoints.append(endpoint)
            page, end = json.loads(response.body), get_time()
            for job in page["jobs"]:
                call = Call("list", job["id"], endpoint, start, end, 200 if "result" in job else 202)
                decode_summary(call, job, job.get("result"))
                self.history.append(call)
                listing.job_ids.append(call.job_id)
                self.saved_ids.add(call.job_id)
            if "next_cursor" not in page:
                listing.end = end
                self.history.append(listing)
                return
            query["cursor"] = page["next_cursor"]

    async def wait_until_new_job_commits(self, endpoints: list[str], timeout_s: float) -> None:
        deadline = get_time() + timeout_s
        while get_time() < deadline:
            job = guest.create_job(self.generator, Mode.DIGEST, 100)
            if (await self.put_job(self.create_job_id(), job, 2, self.generator.choice(endpoints))).result:
                return
            await asyncio.sleep(RETRY_DELAY_S)

    async def get_status(self, endpoint: str) -> JSONObject:
        """Return the node's status, or an empty object if it does not answer."""
        response = await self.send(endpoint, "GET", "/v1/status", timeout_s=5)
        return dict(json.loads(response.body)) if response.status == 200 else {}

    async def count_sent_messages(self) -> Counter[str]:
        """Return the protocol messages that the running processes have sent, by type."""
        counts: Counter[str] = Counter()
        for response in await asyncio.gather(*(self.send(endpoint, "GET", "/metrics") for endpoint in self.tokens)):
            for message_type, count in re.findall(r'^ceres_messages_sent_total\{type="(\w+)"\} (.+)$', response.body.decode(), re.M):
                counts[message_type] += int(float(count))
        return counts

    async def count_executions(self) -> int:
        statuses = await asyncio.gather(*map(self.get_status, self.tokens))
        if not all(statuses):
            raise RuntimeError(f"{statuses.count({})} endpoints gave no status in the fault-free period")
        return sum(status["executions"] + status["spot_checks"] for status in statuses)

    async def measure_executions(self, rate: float, duration_s: float) -> None:
        """Run the load and count its executions. The mesh must have no faults and no other clients meanwhile."""
        initial_count = await self.count_executions()
        load = asyncio.create_task(self.generate_load(rate))
        await asyncio.sleep(duration_s)
        load.cancel()
        if self.clients:
            await asyncio.wait(self.clients, timeout=8)
        self.history.append(ExecutionCount(await self.count_executions() - initial_count, len(self.saved_ids)))

    async def read_back_job(self, job_id: str, deadline: float) -> None:
        """Read job_id from two devices other than its first submitter, until deadline."""
        excluded: tuple[str, ...] = (self.submitters[job_id],)
        for operation in ("get", "output" if job_id in self.large_output_ids else "get"):
            while True:
                call = await self.read_job(job_id, 0, self.choose_endpoint(excluded), operation)
                if call.status in (200, 404) or get_time() > deadline:
                    break
                await asyncio.sleep(RETRY_DELAY_S if call.status else 0.02)
            excluded += (call.endpoint,)

    async def read_back(self) -> None:
        """Stop the clients, read every submitted ID, and list all jobs."""
        self.is_stopping = True
        job_ids = list(self.submitters)
        deadline = get_time() + READ_BACK_TIMEOUT_S

        async def read_remaining_jobs() -> None:
            while job_ids:
                await self.read_back_job(job_ids.pop(0), deadline)

        known_ids, earlier_saved_ids = set(job_ids), set(self.saved_ids)
        await asyncio.gather(*self.clients, self.list_jobs(), *(read_remaining_jobs() for _ in range(READ_BACK_CONCURRENCY)))
        for stream in self.streams.values():
            stream.raise_error()
        # Requests that were in flight at the stop may have saved a job after its read.
        job_ids = sorted((self.submitters.keys() - known_ids) | (self.saved_ids - earlier_saved_ids) & known_ids)
        await asyncio.gather(*(read_remaining_jobs() for _ in range(READ_BACK_CONCURRENCY)))
