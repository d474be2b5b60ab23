# An extensible and shorter wire format

Two problems had to be solved in one break. Every added field had made a whole mesh stop for the upgrade. And a headline job took 81 datagrams and 10.9 KB against a target of 6 KB, of which the transport's 61 bytes per datagram were 45%.

## Extensions

| Option | Verdict |
| --- | --- |
| A tag on every field | Not built: about a byte per field, and it changes the encodings that stored view hashes cover. |
| A length before every value | Not built: a byte per value, and the same change of hashes. |
| A version for each pair of devices | Not built: an older relay would strip what it forwards, and compute another view hash. |
| **Tagged fields after a message, or behind a spare bit of a value** | No byte while unused, so disk formats 1 and 2 keep their hashes. |

Each Go value holds its unknown fields as a string, which keeps it comparable and makes every copy carry them. Two places needed more. The proposer rebuilt a job field by field for its Done record. A relay merges the findings of a subtree, so unknown ones need a rule that is fixed in advance; the maximum covers flags and counters such as the confirmed epoch.

The envelope's version byte is gone. A device dropped envelopes of another version silently, whereas the handshake reports another transport version. A node of 53b4c6b that meets this format logs "the peer uses another wire version", and a joining one exits with that message.

`TestRollingUpgrade` compiles the later build from this source with `go build -overlay`; a build tag would have needed hooks in the product. Its first version kept sending jobs to the device that was being stopped, and 4 to 9 of about 1,000 jobs were refused by a device that was no member. One run missed 154, for reasons that were not recorded. Clients now leave a device before it is stopped, and ten runs had no miss.

## Size

`ceres bench --headline --nodes 100 --rate 200 --duration 10s --data-dir /dev/shm --json`, three alternated runs of each commit on a shared 32-core machine at a load average of 65 to 127. Bytes are UDP payload. Every run had 79 to 83 datagrams per job, and no miss or violation.

| After | Bytes per job | Bytes per datagram | Own gain per datagram | CPU ms per job | p99, ms |
| --- | --- | --- | --- | --- | --- |
| (start) | 10,904, 10,749, 11,131 | 135.2 | | 10.0–10.4 | 181–197 |
| Extensions, no envelope version | 10,811, 10,933, 10,888 | 133.8 | 1.4 | 9.8–10.3 | 186–195 |
| Short header, no size for a single frame | 7,854, 7,790, 7,951 | 96.9 | 36.9 | 9.3–10.1 | 184–187 |
| Packed flags, omitted zeros, 8-byte IDs | 7,774, 7,731, 7,820 | 94.0 | 2.9 | 9.4–10.5 | 183–212 |
| Ballots and outcomes without the sender and the output's digest; 7-byte branch hash | 6,331, 6,265, 6,273 | 77.7 | 16.3 | 10.3–10.5 | 184–186 |

That is 42% less, and 5% above the target. CPU time and latency did not change measurably. Booleans and varints looked wasteful, but were a twentieth of the gain. Of what remains, 2.1 KB are Accepts, half of them second copies, and 1.3 KB are authentication tags. The rest of the way needs fewer datagrams. A larger mesh has more first contacts, which keep the long header; that was not measured.

Dropping a second copy before decryption lowers its cost from 445–573 ns to 158–187 ns (`BenchmarkDuplicate`). With 16 per job, that is 0.05% of a job's CPU time.

| Not built | Gain per datagram | Reason |
| --- | --- | --- |
| No epoch in the short header | 1 to 3 bytes | After a session is dropped, a delayed long datagram would open a new one, which would accept replays of the short ones that followed it. |
| Truncated sequence numbers | about 1 byte | A new session starts at the process's total, so the receiver cannot always restore the high bits. |
| An 8-byte tag | 8 bytes | Weaker authentication. |
| Finding the session by source address | 4 bytes | Addresses change, and the newest authenticated datagram is how a peer learns of it. |

## A probe that became too small

With the short header in the simulator, `TestFloodOfReadsIsLimited` failed on 4 of 12 seeds, and on none before: the backhauls dropped 13% of the datagrams and no limit started. The first guess was that the flood had become an overload too mild for the controller, but a weaker flood in the old format stayed below 8%. The cause was the path probe. A queue that is limited in bytes still had room for it while it dropped the replies. With 36 bytes of padding the worst of 12 seeds dropped 1.3%, and with 150, the size of a small record, 0.6%.
