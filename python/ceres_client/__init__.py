"""A client of a Ceres node's HTTP API. `ceres_client.models` has the types of its JSON objects."""

from .client import Client
from .endpoints import Submission
from .errors import CeresError, IncompleteSumError, JobFailedError, NodeError, UnreachableError, UntrustedServerError

__all__ = ["CeresError", "Client", "IncompleteSumError", "JobFailedError", "NodeError", "Submission", "UnreachableError", "UntrustedServerError"]
