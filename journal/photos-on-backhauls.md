# Photos on shared backhauls

## Problem

The mixed day has 4.2 photos a second of 4.5 MB, or 151 Mbit/s. A group of seven spans about six sites besides the submitter's, so saving every photo would take about 116 Mbit/s of each of 8 backhauls. At 10 Mbit/s, photos must almost never be saved before their outcome.

An input was held back for a third of its upload time on one field link: 0.2 to 1.1 s. `triage` needs 0.4 s on a server and several times that on a small core, so many uploads began, and were cancelled when the job committed. A worker other than the submitter saved at once, and was chosen without regard to its site.
