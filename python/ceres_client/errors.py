"""The exceptions of this package."""

from dataclasses import dataclass

from . import models


class CeresError(Exception):
    """The base class of the other exceptions."""


@dataclass(eq=False)
class NodeError(CeresError):
    """An error response. After status 429, 503, or a proxy's 502 or 504, the job may or may not be saved, and the call is safe to repeat."""

    status: int
    code: models.ErrorCode
    message: str
    awaited_devices: list[str]
    retry_after_seconds: float = 0
    job: models.Job | None = None
    """The job that owns the ID, for the code spec_mismatch."""

    def __str__(self) -> str:
        return self.message


class UnreachableError(CeresError):
    """No complete response arrived. The node may have acted on the request."""


class UntrustedServerError(CeresError):
    """The server's certificate was refused, so the token was not sent."""


@dataclass(eq=False)
class JobFailedError(CeresError):
    """The job's committed outcome is a nonzero exit code or an exceeded limit."""

    job_id: str
    outcome: models.Outcome

    def __str__(self) -> str:
        if "limit" in self.outcome:
            return f"job {self.job_id!r} exceeded its {self.outcome['limit']} limit"
        return f"job {self.job_id!r} exited with code {self.outcome['exit_code']}: {self.outcome['stderr']!r}"


@dataclass(eq=False)
class IncompleteSumError(CeresError):
    """The totals in `sum` may be wrong, because a sheet, a site or a shard is not settled."""

    sum: models.Sum

    def __str__(self) -> str:
        return f"the sum of {self.sum.get('day') or self.sum['prefix']!r} is incomplete; `ceres sum` lists the reasons"
