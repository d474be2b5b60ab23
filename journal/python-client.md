# The Python package

## Problem

The example client covered three endpoints and returned untyped JSON. Headquarters' scripts need the whole API, on laptops that cannot download a dependency.

## Choices

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Types | `TypedDict`s that a Go test generates from `openapi.yaml`, and that it fails on if they are stale. A later node's new keys pass through. | Dataclasses, which need a decoder and drop unknown keys. A client generator, whose output needs an HTTP library. |
| Coverage | The test records the requests that it sends to three nodes, and compares them with the served `openapi.yaml`. | A list of methods, which would not show that they work. |
| Batches | 16 threads with one PUT each. | An open job stream: `http.client` is half-duplex, and a TLS socket cannot be read and written from two threads. `submit_job_stream` sends at most 128 lines, which the node reads without the client reading. |
| Failures | `read_output` and `get_sum` raise unless the caller allows a failed job or an incomplete sum. | A flag in the result, which a script can overlook. |

Only the chosen designs were built. `run_jobs` reaches 1,300 to 1,500 jobs a second, and `wait_for_batch` reads 1,500 to 2,000. The limit is probably the interpreter lock, since `ceres export` reads the same 10,000 jobs in 0.9 to 1.4 s. `follow_jobs` yields a job 1.2 to 1.6 s after its commit, beside 10,000 others.
