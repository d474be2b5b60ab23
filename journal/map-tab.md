# The Map tab

## The problem

A driver could report a flood only with a command, and nobody but the pilot saw a flight: the ranking and the previews were in the sending browser. The tab must work without the internet, on a phone, with a district of 147,000 road sections, and while its node is cut off.

## Drawing

Chromium without a GPU, on a busy machine, with a grid of 10,000 km in 334 by 352 pixels:

| Option | Result |
| --- | --- |
| SVG, as in a route's card | One element for the whole district, rasterized again at each step of a gesture. Rejected on paper. |
| Leaflet 1.9.4 with its canvas renderer, all roads as one polyline | Its script blocks the page for 633 to 686 ms on opening, 485 to 524 ms per zoom and 78 to 90 ms per pan, in three runs. It would need tiles of our own, which is most of the work. |
| MapLibre | It needs WebGL, workers and vector tiles, and the page allows no worker. Rejected on paper. |
| **A canvas of our own** | Chosen. While dragging, the longest frame takes 21 ms. |

A gesture only moves the last complete picture. The next is drawn in steps of 256 sections, up to 6 ms a frame, and replaces it when done. The compiled layer is in Z-order already, so such a step has a small box and needs no index. The layer is decoded into typed arrays, which the route's card now uses too.

## Thumbnails

| Option | Verdict |
| --- | --- |
| Keep the photo in the mesh | 3 MB on seven devices, for each of 3,000 photos an hour. |
| The sender makes a preview and publishes it | Every client needs a JPEG decoder, and a second job can be lost with its sender. |
| **`triage` encodes the 160 by 120 image that its network reads** | Chosen. It is committed with the score, by whichever path the photo came. |

On eight photos from the sample data of scikit-image and scikit-learn, none of them aerial, the thumbnail has 1.4 to 4.1 KB. The output grows from about 0.2 KB to 2.0 to 5.6 KB, which is still part of its record. If 2% of all jobs are photos, outputs take about a quarter more space. The encoder builds its Huffman codes for each image, which saves most of the 420 bytes that the standard tables take.

## Finding the photos

| Option | Verdict |
| --- | --- |
| An index in the catalog, as for closures | A flight would change the catalog in every view, and each lookup that meets a change takes a barrier. |
| A log of jobs under consecutive IDs, which the sender's node appends to | The cheapest read. But both sides of a fork use the same IDs, and a photo is missing for good if its node stops after the submission. [Names](names-in-the-view.md) had both faults. |
| **List the jobs of `triage`, or of one prefix** | Chosen. It has no state that could be wrong. |

The price is a listing of the whole mesh every few seconds. So the section is closed by default, a node shares one listing among its phones, and it pauses for twice the listing's duration. [performance.md](../docs/performance.md#the-map-tab) has the figures. It was not measured beyond 24 members; with many viewers in a large mesh, a change counter in the heartbeats would be the next step.

A wrong guess: reading each new job singly looked cheaper than a listing with outputs. But all seven members answer a read with the whole record, and the first view of 1,000 photos received 28 MB. One more listing, with outputs, takes 5 MB. Single reads remain for the few photos that arrive between two listings.

## Closures

The tab reads the closures from the installed view, without a lookup. A hundred open phones then cost the mesh nothing, and a node that is cut off still answers, marked as outdated. Only a display may do that; a route always takes the lookup.
