# HTTP API, outbox and sign-in

Figures are from a 32-core AMD EPYC virtual machine under heavy unrelated load (load average 40 to 110), so they are upper bounds.

## Routing any job ID

A job ID is any UTF-8 string and is one path segment. `http.ServeMux` in Go 1.26, with the pattern `/v1/jobs/{id}`, gave:

| Segment | Answer | Why it matters |
| --- | --- | --- |
| `%2F` | 404 | 404 means "never saved", so this is a wrong answer. |
| `é%2Fx` | 404 | One unescaped non-ASCII byte makes `URL.EscapedPath` re-encode the decoded path. |
| `.`, `..` | 307 to another path | Python's `quote` does not escape dots. |

The server therefore splits the raw path itself and looks the pattern up in a map. An unescaped slash is 400, never 404. The same table lets a test compare the routes with the OpenAPI description.

The command line had the same kind of fault: kong passes each argument through JSON, which turns invalid UTF-8 into U+FFFD and would merge two IDs. Such arguments are now refused.

## Cost of a submission

`go test ./internal/api -run xxx -bench Submit -cpu 4` runs the client and the server in one process, with a device that does no work and 1 KiB inputs: 34 to 36 µs a request on 4 cores (about 28,000 a second), and 131 allocations.

In the profile, the server's connection goroutines are 30% of all CPU and the handler 9%, of which the fake device is 3% and JSON encoding 1.2%. A hand-written encoder could gain about 1%, and would be a second definition of bytes that must never change, so `encoding/json` stays and a test fixes the bytes. The rest is `net/http`, system calls and the scheduler. If the saturated rate ever depends on this layer, the next step is a batch endpoint.

## Outbox

The outbox keeps a file per job and its own copy of each program, because the blob store deletes programs that no saved job uses.

- The first format verified the ID by the file name and the payload by its digests, with no header checksum. A test that flips a bit in each byte found that `"Size"` becoming `"Rize"` decodes as size 0. The job was saved and then reported as a mismatch. The header now has a CRC-32.
- The first version read the program for every entry. Queueing 1,000 tallies (a 3 MB program) took 9.5 s. Reusing the stored copy made it 2.6 s, of which 2 s is the retry before the fallback. Both are single runs on a RAM disk.
- Queueing answers 201, not 202, so that no client can take it for a receipt. The command exits 9 for the same reason.

## Sign-in

A QR code with the node's own token would give a phone permanent and full control. A table of sessions would need storage and a bound. A guest token is instead an expiry time with an HMAC under the node's token: stateless, limited in scope, and revoked with the token file. It travels in the URL fragment and then in a header, so there is no cookie and no cross-site request to defend against.

The page first used plain HTTP, because a phone without internet access cannot validate a certificate for a local address. On open Wi-Fi that showed the token and every job to anyone in range.

| Option | Drawback |
| --- | --- |
| TLS on every `--api` address but loopback | It breaks each script that calls a remote node. |
| Both protocols on one port, told apart by the first byte | The plain one stays exposed, and the node's own token with it. |
| Encryption in the page's JavaScript | The script itself arrives unprotected, and browsers offer `crypto.subtle` only to HTTPS pages. |
| A second listener, `--web`, with a self-signed certificate | One browser warning per phone. |

The last was chosen. It defeats a listener outright, and an active outsider if the user compares the fingerprint.

## Timings of the clients

Three nodes on a shared 32-core AMD EPYC virtual machine, with a RAM disk and no link delay. The job is `tally` (4 MB) on its sample. Ranges cover three or four runs, each the median of 50 requests, or one job whose program is uploaded and compiled first.

| Interface | Status | Read an output | Run, hot program | Run, cold program |
| --- | --- | --- | --- | --- |
| Go | 0.2 ms | 0.2 ms | 5.3–6.4 ms | 1.0–1.5 s |
| Python | 0.4–0.5 ms | 0.4 ms | 4.3–4.9 ms | |
| The web page's requests over HTTPS, with the module in each | 0.6–0.9 ms | 0.5–0.6 ms | 34–43 ms | 0.9–1.6 s |

From Python, a job that echoes 8 MB takes 0.21–0.25 s, also over HTTPS, and `run_jobs` takes 6.7–7.5 s for 10,000 small jobs.

## Timings of the command line

Three nodes with two workers each, a RAM disk and no link delay, on 5 cores of a shared 32-core AMD EPYC virtual machine. Times are from process start to exit. Ranges cover three runs, each on a new mesh. A run is one command for batches and the cold program, and otherwise the median of 10 to 50. Rows with * cover four runs while other work kept the load average above 150; `check` is a median of 3.

| Command | Time |
| --- | --- |
| `ceres status`, `ceres get ID` | 19 to 21 ms |
| `ceres doctor` | 39 to 49 ms |
| `ceres run tally.wasm` on the sample input, cold: uploads and compiles 4 MB of WebAssembly * | 1.1 to 1.2 s |
| The same, hot; with the built-in `tally` * | 63 to 71 ms; 100 to 119 ms |
| `ceres run checksum` on 8 MB | 92 to 107 ms |
| `ceres check tally`, which compiles it each time * | 1.1 to 1.3 s |
| `ceres submit tally --prefix` with 1,000 files; the same again * | 2.1 to 2.8 s; 0.15 to 0.21 s |
| `ceres assign --prefix` for those files * | 1.1 to 1.4 s |
| 1,000 files with `--queue` while the other two nodes are frozen; from resuming them to an empty outbox | 2.2 s; 1.9 to 4.4 s |
