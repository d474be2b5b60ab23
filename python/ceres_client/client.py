"""Operations that take several requests."""

import base64
import hashlib
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from os import PathLike
from pathlib import Path
from typing import Self, TypeVar

from . import models
from .connection import DirectoryConnector, make_address_connector
from .endpoints import Endpoints, Submission
from .errors import CeresError, JobFailedError, NodeError
from .transport import Request, Transport, format_path, is_transient_error

POLL_SECONDS = 20
DEFAULT_RETRY_TIMEOUT_SECONDS = 60
DEFAULT_CONCURRENCY = 16
MIN_FOLLOW_INTERVAL_SECONDS = 1
MAX_FOLLOW_INTERVAL_SECONDS = 60
# The pause between two listings, as a multiple of the last one's duration. It bounds their load on the mesh.
FOLLOW_PAUSE_FACTOR = 4

Item = TypeVar("Item")
Result = TypeVar("Result")

logger = logging.getLogger("ceres_client")


def map_concurrently(function: Callable[[Item], Result], items: Iterable[Item], concurrency: int) -> Generator[Result, None, None]:
    """Unlike Executor.map, it holds only `concurrency` items in memory."""
    with ThreadPoolExecutor(concurrency) as executor:
        futures: deque[Future[Result]] = deque()
        for item in items:
            futures.append(executor.submit(function, item))
            if len(futures) == concurrency:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()


class Client(Endpoints):
    """A client of one node, safe for concurrent use.

    While the node or the mesh is unavailable or overloaded, each call retries for `retry_timeout_seconds`, under the same job ID.
    """

    @classmethod
    def from_data_directory(cls, data_directory: str | PathLike[str], *, retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS) -> Self:
        """Returns a client of the node that runs on `data_directory`. It outlasts restarts of that node."""
        path = Path(data_directory).expanduser().absolute()
        if not (path / "api-token").is_file():
            raise FileNotFoundError(f"no node has run on data_directory {path}; start one with `ceres node`")
        return cls(Transport(DirectoryConnector(path), retry_timeout_seconds))

    @classmethod
    def from_address(cls, address: str, token: str, *, fingerprint: str | None = None, retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS) -> Self:
        """Returns a client of the node at HOST:PORT. With the `fingerprint` that `ceres web` prints, it uses HTTPS and accepts only that certificate."""
        return cls(Transport(make_address_connector(address, token, fingerprint), retry_timeout_seconds))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections. The client remains usable."""
        self._transport.close()

    def run_job(self, submission: Submission, *, timeout_seconds: float = math.inf) -> models.Job:
        """Submits a job and returns it once it is committed. After a `TimeoutError` it is saved, and may still commit."""
        deadline = time.monotonic() + timeout_seconds
        submit_prepared_job = self._prepare_job(submission)
        while True:
            job = submit_prepared_job(min(POLL_SECONDS, deadline - time.monotonic()))
            try:
                return job if "outcome" in job else self.wait_for_job(job["id"], timeout_seconds=deadline - time.monotonic())
            except NodeError as error:
                if error.code != "payload_lost":
                    raise

    def run_jobs(self, submissions: Iterable[Submission], *, concurrency: int = DEFAULT_CONCURRENCY) -> Generator[models.Job, None, None]:
        """Yields the committed jobs in the order of `submissions`. After an exception, the whole batch is safe to repeat."""
        return map_concurrently(self.run_job, submissions, concurrency)

    def wait_for_job(self, job_id: str, *, timeout_seconds: float = math.inf) -> models.Job:
        """Returns a saved job once it is committed, or raises `TimeoutError`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            job = self.get_job(job_id, wait_seconds=min(POLL_SECONDS, deadline - time.monotonic()))
            if "outcome" in job:
                return job
            if time.monotonic() >= deadline:
                raise TimeoutError(f"job {job_id!r} is saved, and has no outcome at the end of timeout_seconds")

    def read_output(self, job: models.Job, *, allow_failure: bool = False) -> bytes:
        """Waits for the output, and verifies its digest. Raises `JobFailedError` after a nonzero exit code or an exceeded limit."""
        outcome = job.get("outcome") or self.wait_for_job(job["id"])["outcome"]
        if (outcome["kind"] != "result" or outcome["exit_code"] != 0) and not allow_failure:
            raise JobFailedError(job["id"], outcome)
        output = base64.b64decode(outcome.get("output", ""))
        if len(output) != outcome["output_size"]:
            output = self._get_output(job["id"])
        digest = hashlib.sha256(output).hexdigest()
        if digest != outcome["output_sha256"]:
            raise CeresError(f"the output of job {job['id']!r} has SHA-256 {digest}; expected {outcome['output_sha256']}")
        return output

    def list_jobs(self, prefix: str = "", *, outputs: bool = False) -> Generator[models.ListedJob, None, None]:
        """Yields each job under `prefix` that was saved before the call, once and unsorted. Raises `NodeError` if a shard cannot answer."""
        for page in self._list_pages(prefix, outputs=outputs, partial=False):
            yield from page["jobs"]

    def _list_pages(self, prefix: str, *, outputs: bool, partial: bool) -> Generator[models.JobPage, None, None]:
        cursor: str | None = ""
        while cursor is not None:
            page = self.get_job_page(prefix, cursor=cursor, outputs=outputs, partial=partial)
            yield page
            cursor = page.get("next_cursor")

    def wait_for_batch(self, prefix: str, *, concurrency: int = DEFAULT_CONCURRENCY) -> Generator[models.Job, None, None]:
        """Yields each job of `list_jobs` once it is committed."""
        return map_concurrently(self.wait_for_job, (job["id"] for job in self.list_jobs(prefix)), concurrency)

    def _try_get_job(self, job_id: str) -> models.Job | None:
        """Returns None if the mesh cannot answer for this job. It does not retry, which would delay the other jobs."""
        try:
            return self._request_json(models.Job, Request("GET", format_path("jobs", job_id), is_retried=False))
        except NodeError as error:
            if not is_transient_error(error):
                raise
            logger.warning("retrying job %r: %s", job_id, error)
            return None

    def follow_jobs(self, prefix: str = "", *, concurrency: int = DEFAULT_CONCURRENCY) -> Generator[models.Job, None, None]:
        """Yields each committed job under `prefix` once: those so far, then new ones. It logs outages and outlasts them."""
        yielded_ids: set[str] = set()
        while True:
            listing_seconds = 0.0
            try:
                start_time = time.monotonic()
                new_ids: list[str] = []
                for page in self._list_pages(prefix, outputs=False, partial=True):
                    new_ids += (job["id"] for job in page["jobs"] if job["state"] == "committed" and job["id"] not in yielded_ids)
                    if page["failed_shards"]:
                        logger.warning("retrying: %d shards cannot answer", len(page["failed_shards"]))
                listing_seconds = time.monotonic() - start_time
                # A listing omits part of the outcome.
                for job in filter(None, map_concurrently(self._try_get_job, new_ids, concurrency)):
                    yielded_ids.add(job["id"])
                    yield job
            except CeresError as error:
                if not is_transient_error(error):
                    raise
                logger.warning("retrying: %s", error)
            time.sleep(min(max(MIN_FOLLOW_INTERVAL_SECONDS, FOLLOW_PAUSE_FACTOR * listing_seconds), MAX_FOLLOW_INTERVAL_SECONDS))
