# A day's work on the web page

## Problem

The page took one file at a time, showed a route or a photo as a line of JSON, and plotted only its own node, so a busy mesh looked idle.

All times are from `TestWebPageTimings`, with Chromium slowed four times on a busy machine.

## Sending a batch

| Option | Result |
| --- | --- |
| Three `fetch` requests, each with a timeout of 200 s | No progress events. By calculation, three 8 MiB files time out for ever below 1 Mbit/s. |
| `XMLHttpRequest` with a timeout for stalls | Chosen. |
| A short `wait`, so that the mesh saves the whole batch quickly | Wrong guess: with paused workers it saved 6 of 25 jobs, and refused the others. |
| The node's outbox after a 429 | Chosen. All 25 leave the phone. A refused file crosses the phone's link twice. |
| An `ArrayBuffer` as the body | 20 photos of 6.8 MB: 34 to 43 s. The previews were suspected, but without them it took 36 s. |
| A `Blob` as the body | Chosen: 8.5 to 9.7 s. Part of the gain may be DevTools, which sees request bodies. In one simultaneous pair of runs, 500 small sheets took 20.6 s instead of 17.0 s. |
| One IndexedDB transaction for each write | The first of 500 sheets left after 5.4 s. A reload just after "500 of 500 done" sent most of them again, and the next photo waited 8 to 11 s. |
| Shared transactions of about 4 MiB | Chosen. That photo takes 0.5 s. |

## The mesh's load

Asking every node would cost each open page 4,000 requests, so it was not built. Job IDs hash uniformly, and a node is told of each commit in its groups, so it holds a sample already. With 28 nodes, one that stored 23.8% of the shards counted 494 of 2,000 jobs, an estimate of 2,075. Among 4,000 nodes the share is 0.18%, so 30 s at 42 jobs a second give only two samples. Counting stored records instead would add repair to the rate.

The overview of 4,000 members and 5,000 departures took 1.6 ms and 5 kB, before it had device names.

## Drawing a route

The output of `route` has no roads, and adding them would put a map into every outcome. The page therefore parses the maps itself, and fetches published ones by the digests in the job's spec. It recognizes fewer markings than `route` does, which affects only the drawing. Of 8 s for a 3.7 MB map, about 5 s are spent in the browser; the parsed maps of the last route are kept.

A route that omits a flood layer is unsafe. So published maps are selected by default, the list is read again on submission, and a result names each map whose latest version it did not use.

## Timings on a loaded machine

Three nodes with two workers each, on a shared 32-core AMD EPYC with a load average of 50 to 125. Chromium is slowed four times, and uses HTTPS on loopback. Times run from the tap to the result, in three runs of `go test ./cmd/ceres -run TestWebPageTimings -time-page -v`.

| Action | Small | Large |
| --- | --- | --- |
| Sheets | One: 0.2–0.4 s | 10,000 totals: 0.9–1.3 s; 500 sheets: 20–23 s |
| The day's sum | 0.1–0.2 s | Those 502 sheets: 0.6–0.8 s |
| Photos | 640 × 480: 0.5–0.6 s | 6.8 MB: 1.2–1.5 s; 20 of them: 8.5–9.7 s |
| A route | 2 kB: 0.5 s | 3.7 MB: 7.4–9.4 s; published: 6.7–9.3 s, then 3.3–4.3 s |
