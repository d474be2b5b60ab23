"""Decodes job responses into history entries, and rejects those that break the documented format."""

import base64
import json
from typing import Any

from .guest import compute_sha256, format_parameters, format_result, format_spec
from .history import Call
from .transport import Response

MAX_INLINE_OUTPUT_SIZE = 64 * 1024
DESCRIBED_STATES = ("unknown", "not_found", "saved", "committed")
JSONObject = dict[str, Any]


def extract_object(text: str, key: str) -> bytes:
    """Return the unchanged JSON text of the first object under key."""
    start = text.index("{", text.index(f'"{key}":'))
    return text[start : json.JSONDecoder().raw_decode(text, start)[1]].encode()


def convert_stream_answer(line: bytes) -> Response:
    """Return the response of the PUT that a line of a job stream stands for."""
    if not line:
        return Response()
    answer = json.loads(line)
    members = [extract_object(line.decode(), "job")[1:-1]] if "job" in answer else []
    if "error" in answer:
        members.append(b'"error":' + json.dumps(answer["error"]).encode())
    headers = {"retry-after": str(answer["retry_after"])} if "retry_after" in answer else {}
    return Response(answer["status"], headers, b"{%s}" % b",".join(members))


def decode_result(result: JSONObject) -> str:
    return format_result(result["kind"], result.get("limit", ""), result["exit_code"], result["output_size"], result["output_sha256"])


def decode_summary(call: Call, job: JSONObject, result: JSONObject | None) -> None:
    if job["id"] != call.job_id:
        raise ValueError(f"id is {job['id']!r}")
    if job["state"] != ("committed" if result else "saved"):
        raise ValueError(f"state is {job['state']!r}, and the outcome is {result}")
    spec = job["spec"]
    call.spec = format_spec(spec["program"], spec["input_size"], spec["input_sha256"])
    shared_digests = [content["digest"] for content in spec.get("shared", [])]
    call.spec += format_parameters(spec.get("arguments", []), spec.get("environment", {}), shared_digests, spec.get("verify", False))
    if not result:
        return
    size, digest = result["output_size"], result["output_sha256"]
    call.result = decode_result(result)
    call.origin, call.origin_file = json.dumps(job.get("origin")), job.get("origin", {}).get("file", "")
    if "output" in result:
        output = base64.b64decode(result["output"], validate=True)
        if (len(output), compute_sha256(output)) != (size, digest):
            raise ValueError("output does not match output_size and output_sha256")


def decode_body(call: Call, response: Response) -> None:
    headers = response.headers
    if call.operation == "output" and response.status == 200:
        kind, limit, exit_code = headers["ceres-kind"], headers.get("ceres-limit", ""), headers["ceres-exit-code"]
        call.result = format_result(kind, limit, int(exit_code), len(response.body), compute_sha256(response.body))
        return
    text = response.body.decode()
    document = json.loads(text)
    if response.status >= 400:
        call.error_code, call.error_message = document["error"]["code"], document["error"]["message"]
    if response.status == 429 and "retry-after" not in headers:
        raise ValueError("status 429 has no Retry-After")
    if call.error_code == "shard_blocked" and not document["error"]["awaited_devices"]:
        raise ValueError("shard_blocked has empty awaited_devices")
    if response.status not in (200, 202, 409):
        return
    if call.operation == "description":
        if document["id"] != call.job_id or document["state"] not in DESCRIBED_STATES:
            raise ValueError(f"id is {document['id']!r}, and state is {document['state']!r}")
        call.described_state = document["state"]
        return
    outcome = document.get("outcome")
    decode_summary(call, document, outcome)
    if "receipt" in document:
        call.group, call.stored_by = document["receipt"]["group"], document["receipt"]["stored_by"]
    if response.status != 409 and bool(outcome) != (response.status == 200):
        raise ValueError(f"status {response.status} has outcome {outcome}")
    if outcome:
        # Outcomes must be byte-identical, so the digest covers the JSON text as it was sent.
        call.outcome_sha256 = compute_sha256(extract_object(text, "outcome"))
        call.execution_id, call.cpu_ms = outcome["execution_id"], outcome["cpu_ms"]
        if document["spec"].get("verify") and outcome.get("verifier", outcome["worker"]) == outcome["worker"]:
            raise ValueError("the outcome of a verified job names no second device")
        if outcome["output_size"] > 0 and ("output" in outcome) != (outcome["output_size"] <= MAX_INLINE_OUTPUT_SIZE):
            raise ValueError(f"presence of output is wrong for output_size {outcome['output_size']}")


def decode_response(call: Call, response: Response) -> None:
    call.status = response.status
    if response.status == 0:
        return
    try:
        decode_body(call, response)
    except (KeyError, TypeError, ValueError) as error:
        call.format_error = f"{error!r} in {response.body[:300]!r}"
