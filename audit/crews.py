"""Sends the web page's requests with guest tokens, and records them: sheets, the day's sum and published files."""

import asyncio
import datetime
import json
import random
from collections.abc import Callable, Coroutine
from decimal import Decimal
from urllib.parse import quote, urlencode

from . import guest
from .history import SharedAccess, SheetCall, SumCall, get_time
from .recorder import MAX_SUBMIT_ATTEMPTS, READ_BACK_TIMEOUT_S, RETRY_DELAY_S, Recorder
from .replies import JSONObject, decode_result
from .transport import send_request

SHARED_NAMES = ("roads", "floods")
REPORT_KINDS = ("repeated", "queued", "rival", "rival", "delivery", "correction", "withdrawal")
SUM_INTERVAL_S = 10
RESPONSE_TIMEOUT_S = 30
# The quantities of a site's first sheet and its second. No other sum of up to nine copies equals an allowed total.
FIRST_QUANTITY, SECOND_QUANTITY = 1, 10


class Crews:
    def __init__(self, recorder: Recorder, seed: int) -> None:
        self.recorder = recorder
        self.generator = random.Random(seed)
        self.day = datetime.date.today()
        self.guest_tokens: dict[str, str] = {}  # by the node's own token
        self.contents: dict[str, bytes] = {}  # by digest

    async def send(self, endpoint: str, method: str, path: str, body: bytes = b"") -> tuple[int, JSONObject]:
        token = self.recorder.tokens[endpoint]
        if token not in self.guest_tokens:
            response = await self.recorder.send(endpoint, "POST", "/v1/sign-ins")
            if response.status != 200:
                return response.status, {}
            self.guest_tokens[token] = json.loads(response.body)["token"]
        response = await send_request(endpoint, self.guest_tokens[token], method, path, body, RESPONSE_TIMEOUT_S)
        if response.status == 401:
            self.guest_tokens.pop(token, None)
        return response.status, json.loads(response.body) if response.status else {}

    async def record_sheet_call(self, call: SheetCall, method: str, path: str, body: bytes = b"") -> None:
        call.status, sheet = await self.send(call.endpoint, method, path, body)
        call.end, call.state, call.sheet_id = get_time(), sheet.get("state", ""), sheet.get("id", "")
        call.reason = sheet.get("reason") or sheet.get("error", {}).get("message", "")
        self.recorder.history.append(call)

    async def send_sheet(self, site: str, role: str, quantity: int, **answers: str) -> SheetCall:
        """Send one content under any name and line ending, and repeat it through other nodes until one answers."""
        text = f"site,item,quantity\n{site},Rice,{quantity}\n"
        if role == "delivery":  # Two deliveries add without a question only if their waybills differ.
            text = f"site,item,quantity,waybill\n{site},Rice,{quantity},{site.split()[-1]}-{quantity}\n"
        content = self.generator.choice([text, text.replace("\n", "\r\n"), "\ufeff" + text]).encode()
        name = f"{quantity}-{self.generator.randrange(2)}.csv"
        for attempt in range(MAX_SUBMIT_ATTEMPTS):
            query = {"name": name, "wait": "10s", "queue": str(self.generator.random() < 0.2).lower(), **answers}
            if datetime.date.today() != self.day:
                query["day"] = str(self.day)
            call = SheetCall(site, role, quantity, self.recorder.choose_endpoint(), get_time())
            await self.record_sheet_call(call, "POST", "/v1/sheets?" + urlencode(query), content)
            if call.status == 200 or self.recorder.is_stopping:
                break
            await asyncio.sleep(RETRY_DELAY_S * attempt)
        return call

    async def send_decision(self, role: str, sheet: SheetCall, **query: str) -> None:
        for attempt in range(MAX_SUBMIT_ATTEMPTS):
            call = SheetCall(sheet.site, role, sheet.quantity, self.recorder.choose_endpoint(), get_time())
            await self.record_sheet_call(call, "PUT", f"/v1/sheets/{quote(sheet.sheet_id, safe='')}/{role}?{urlencode(query)}")
            if call.status == 200 or self.recorder.is_stopping:
                break
            await asyncio.sleep(RETRY_DELAY_S * attempt)

    async def report_site(self) -> None:
        """Send a new site's sheet through one outbox; or by two routes at once, with a second sheet or a decision, and once more."""
        site, kind = f"Camp {self.generator.getrandbits(48)}", self.generator.choice(REPORT_KINDS)
        if kind == "queued":
            await self.send_sheet(site, "count", FIRST_QUANTITY, queue="true")
            return
        role, answers = {"delivery": ("delivery", {"add": "true"}), "rival": ("rival", {})}.get(kind, ("count", {}))
        sendings = [self.send_sheet(site, role, FIRST_QUANTITY, **answers) for _ in range(2)]
        if kind in ("rival", "delivery"):
            sendings.append(self.send_sheet(site, role, SECOND_QUANTITY, **answers))
        first, *_, last = await asyncio.gather(*sendings)
        if kind == "rival" and {first.state, last.state} <= {"counted", "undecided"}:
            # Nobody answers the question, one crew does, or two give opposite answers at once.
            pairs = self.generator.sample([(first, last), (last, first)], self.generator.randrange(3))
            await asyncio.gather(*(self.send_decision("replacement", sheet, other_id=other.sheet_id) for sheet, other in pairs))
        if kind == "withdrawal" and first.state == "counted":
            await asyncio.gather(*(self.send_decision("withdrawal", first) for _ in range(2)))
        if kind == "correction" and first.state == "counted":
            await asyncio.gather(*(self.send_sheet(site, "correction", SECOND_QUANTITY, replaces=first.sheet_id) for _ in range(2)))
        await self.send_sheet(site, role, FIRST_QUANTITY, **answers)

    async def read_sum(self) -> bool:
        """Record the day's sum, and report whether every shard answered."""
        endpoint, start, is_final = self.recorder.choose_endpoint(), get_time(), self.recorder.is_stopping
        status, document = await self.send(endpoint, "GET", f"/v1/sum?day={self.day}")
        if status != 200:
            return False
        totals = {total["site"]: int(Decimal(total["quantity"])) for total in document["sites"]}
        open_sites = sorted({site for sheet in document["sheets"] if sheet["state"] == "undecided" for site in sheet.get("sites", [])})
        has_all_shards = not document["failed_shards"]
        has_warning = "unreachable_devices" in document or any(sheet["state"] == "queued" for sheet in document["sheets"])
        self.recorder.history.append(SumCall(endpoint, start, get_time(), totals, open_sites, has_all_shards, is_final, has_warning))
        return has_all_shards

    async def publish_file(self, name: str = "") -> SharedAccess:
        content = guest.create_job(self.generator, guest.Mode.PARAMETERS, self.generator.choice([100, 40000])).input
        digest = "sha256:" + guest.compute_sha256(content)
        self.contents[digest] = content
        access = SharedAccess("publish", name or self.generator.choice(SHARED_NAMES), self.recorder.choose_endpoint(), get_time(), digest=digest)
        # A guest token replaces no other's name, and any publication only the versions that it names.
        listing = (await self.send(access.endpoint, "GET", "/v1/shared"))[1]
        files = listing.get("files", []) + [file for conflict in listing.get("conflicts", []) for file in conflict["versions"]]
        access.seen_digests = [file["digest"] for file in files if file["name"] == access.name]
        query = urlencode({"replaces": ["none", *access.seen_digests]}, doseq=True)
        token = self.recorder.tokens[access.endpoint]
        response = await send_request(access.endpoint, token, "PUT", f"/v1/shared/{access.name}?{query}", content, RESPONSE_TIMEOUT_S)
        access.status, document = response.status, json.loads(response.body) if response.status else {}
        access.end, access.version = get_time(), document.get("version", 0)
        access.is_correct = document.get("digest", digest) == digest
        self.recorder.history.append(access)
        return access

    async def run_job_on_name(self) -> None:
        """Run a job on a name. Its ID is outside the recorder's prefix, because its spec is unknown until the answer."""
        job = guest.create_job(self.generator, guest.Mode.DIGEST, 100)
        access = SharedAccess("job", self.generator.choice(SHARED_NAMES), self.recorder.choose_endpoint(), get_time())
        await self.recorder.send(access.endpoint, "POST", "/v1/programs", job.module)
        path = f"/v1/jobs?program={job.program_digest}&shared={access.name}&wait=10s"
        access.status, document = await self.send(access.endpoint, "POST", path, job.input)
        access.end, access.error_code = get_time(), document.get("error", {}).get("code", "")
        if "spec" in document:
            access.digest = document["spec"]["shared"][0]["digest"]
        if "outcome" in document:
            expected = guest.add_parameters(job, guest.Parameters(shared_inputs=(self.contents.get(access.digest, b""),)))
            access.is_correct = decode_result(document["outcome"]) == expected.expected_result
        self.recorder.history.append(access)

    async def publish_first_versions(self) -> None:
        """Publish each name, and let the recorder's jobs use that content by its digest."""
        for name in SHARED_NAMES:
            access = await self.publish_file(name)
            if access.status != 200:
                raise RuntimeError(f"PUT /v1/shared/{name} on {access.endpoint} gave {access.status} before any fault")
            self.recorder.shared_inputs.append(self.contents[access.digest])

    async def generate_load(self, rate: float) -> None:
        """Start rate clients a second until cancelled."""
        clients: list[Callable[[], Coroutine[None, None, object]]] = [self.report_site, self.publish_file, self.run_job_on_name]
        next_sum_time = get_time()
        while True:
            await asyncio.sleep(self.generator.expovariate(rate))
            if get_time() > next_sum_time:
                next_sum_time = get_time() + SUM_INTERVAL_S
                self.recorder.start_client(self.read_sum())
            self.recorder.start_client(self.generator.choices(clients, [2, 1, 3])[0]())

    async def read_final_sums(self) -> None:
        deadline, sum_count = get_time() + READ_BACK_TIMEOUT_S, 0
        while sum_count < 2 and get_time() < deadline:
            sum_count += await self.read_sum()
            await asyncio.sleep(RETRY_DELAY_S)
