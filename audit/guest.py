"""Inputs for guest.wat, each with an outcome that is computed without Ceres."""

import enum
import hashlib
import json
import random
import struct
import zlib
from dataclasses import dataclass, field, replace
from pathlib import Path

MODULE = Path(__file__).with_name("guest.wasm").read_bytes()
TRAP_EXIT_CODE = 134
PROGRAM_NAME = "job"


class Mode(enum.IntEnum):
    DIGEST = 0
    ECHO = 1
    SPIN = 2
    EXIT = 3
    TRAP = 4
    EXCEED_TIME = 5
    EXCEED_MEMORY = 6
    EXCEED_OUTPUT = 7
    PARAMETERS = 8


LIMITS = {Mode.EXCEED_TIME: "time", Mode.EXCEED_MEMORY: "memory", Mode.EXCEED_OUTPUT: "output"}


@dataclass(frozen=True)
class Parameters:
    arguments: tuple[str, ...] = ()
    environment: dict[str, str] = field(default_factory=dict)
    shared_inputs: tuple[bytes, ...] = ()
    is_verified: bool = False

    def list_shared_digests(self) -> list[str]:
        return ["sha256:" + compute_sha256(content) for content in self.shared_inputs]

    def list_variables(self) -> list[str]:
        return [f"{key}={value}" for key, value in sorted(self.environment.items())]


@dataclass(frozen=True)
class Job:
    module: bytes
    program_digest: str
    input: bytes
    spec: str
    expected_result: str
    parameters: Parameters = field(default_factory=Parameters)


def compute_sha256(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()


def format_spec(program: str, input_size: int, input_sha256: str) -> str:
    return f"{program} {input_size} {input_sha256}"


def format_parameters(arguments: list[str], environment: dict[str, str], shared_digests: list[str], is_verified: bool) -> str:
    """Return the suffix of a spec, which is empty without parameters."""
    values = [arguments, environment, shared_digests, is_verified]
    return json.dumps(values, sort_keys=True) if any(values) else ""


def format_result(kind: str, limit: str, exit_code: int, output_size: int, output_sha256: str) -> str:
    """Return a comparable summary. The API leaves exit_code unspecified after an exceeded limit."""
    return f"{kind} {limit or exit_code} {output_size} {output_sha256}"


def create_job(generator: random.Random, mode: Mode, input_size: int, parameter: int = 0, has_new_program: bool = False) -> Job:
    """Create a job with a random input of input_size bytes, which must be at least 24."""
    # A custom section with an empty name and random content gives a program that no other node holds.
    module = MODULE + b"\x00\x11\x00" + generator.randbytes(16) if has_new_program else MODULE
    program_digest = "sha256:" + compute_sha256(module)
    data = struct.pack("<BI", mode, parameter) + generator.randbytes(input_size - 5)
    if mode in LIMITS:
        result = format_result("limit_exceeded", LIMITS[mode], 0, 0, compute_sha256(b""))
    else:
        output = data[1:2] + data[1:] if mode == Mode.ECHO else data[:24] + struct.pack("<I", zlib.adler32(data))
        exit_code = {Mode.EXIT: parameter, Mode.TRAP: TRAP_EXIT_CODE}.get(mode, 0)
        result = format_result("result", "", exit_code, len(output), compute_sha256(output))
    return Job(module, program_digest, data, format_spec(program_digest, len(data), compute_sha256(data)), result)


def add_parameters(job: Job, parameters: Parameters) -> Job:
    """Return job with parameters. Its first shared input, or else its own input, must select Mode.PARAMETERS."""
    stdin = b"".join(parameters.shared_inputs) + job.input
    strings = "".join(text + "\0" for text in (PROGRAM_NAME, *parameters.arguments, *parameters.list_variables()))
    output = stdin[:24] + struct.pack("<I", zlib.adler32(stdin)) + strings.encode()
    spec = job.spec + format_parameters(list(parameters.arguments), parameters.environment, parameters.list_shared_digests(), parameters.is_verified)
    return replace(job, spec=spec, expected_result=format_result("result", "", 0, len(output), compute_sha256(output)), parameters=parameters)
