# Arguments, shared files and origins

Jobs had no arguments (wasi-testsuite: 17 of the 23 tests without files), every route carried its whole map, and no record said who had sent it. The constraint was that a plain job must not grow, and that stored records must decode unchanged.

## Parameters

`Spec` gains one string, so it stays comparable and every check of "the same spec" covers arguments without a change. Its presence is a bit above the input's size, so a plain job pays no byte.

- **Rejected: `Job.Extensions`.** They are not part of the spec, so J2 and J6 would have accepted a result for other arguments.
- **Rejected: a header inside the input blob.** No protocol change, but `input_sha256` would no longer be the file's, and listings could not show arguments.

Besides arguments, the suite needed two functions of wazero replaced: `poll_oneoff` refused writes to stdout and reported timeouts that had not expired, and `sock_shutdown` returned EBADF for a stream. Now 23 of 23 pass (commit de056c60 of its branch prod/testsuite-base), with `ceres check` and on a mesh.

## Shared inputs

- **Rejected, not built: the submitter concatenates them into one input.** Each change of the floods would make a new 4 MB blob.
- **Chosen: the spec lists blobs**, and `Job.ListBlobs` returns them, so fetching, repair and collection treat them like the program. Unreferenced blobs go after 30 s, so a device marks shared ones for the program cache. With two shared inputs patched into a third of the simulator's jobs, 1,000 random seeds passed.

Names are logs of jobs, whose values are their arguments, so a value is readable once saved.

- **Rejected: one cached log for all names.** After two histories merge, a device whose last cached entry survived would keep a replaced earlier one.
- **Chosen: one log per name**, of which only the last entry matters. Each job reads it and the next two, so one entry lost in a recovery hides nothing. No result is cached, because an old flood layer is a wrong answer.

**Wrong guess:** that shared inputs would be faster. Names cost two round trips (273 ms against 138 on 50 ms links), and a job whose client waits runs on the submitter before its input is sent anywhere, so the map as plain input cost no transfer either. The gain is the client's upload, and that everybody uses the current floods. The 1.2 s or more for a 3.8 MB map are `route`'s parsing. Passing digests skips the reads.

## Origin

As an extension, a device ID and a time would add 24 bytes to each Accept. As flags beside the ID's length, with the device omitted if it sends the envelope, they add 5, and 21 to a stored record.

A proposer that repeats a `Done` kept its own copy of the job, because only that has the input. With origins, two committed copies then differed. It now takes the origin of the `Done`. The simulator's check `second-origin` failed on 3 of the first 270 seeds without that rule, when every run had origins. Only runs that encode messages have them: with 5 more bytes, `TestGradualOverloadIsLimited` failed on 2 of 24 seeds, one of them its own, and on 1 of 24 without.

## Timings on a loaded machine

Medians of 3 to 7 requests, on `ceres cluster --nodes 12` with a RAM disk on a busy 32-core AMD EPYC virtual machine. `field` links have 50 ms round trips.

| Map | Link | Publish: HTTP, command | Route: HTTP, command | Route with the map as its input |
| --- | --- | --- | --- | --- |
| 4 KB | none | 13, 58 ms | 23, 143 ms | 31 ms |
| 4 KB | `field` | 0.62, 0.73 s | 0.27, 0.38 s | 0.14 s |
| 3.8 MB | none | 0.11, 0.21 s | 1.3, 2.2 s | 1.3 s |
| 3.8 MB | `field` | 1.1, 1.2 s | 2.1, 1.8 s | 1.6 s |

Names cost two round trips. `route` itself takes 1.2 to 2.2 s on the large map. A device fetches a file once, and caches it like a program.
