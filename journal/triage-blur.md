# Blurred photos in `triage`

**Problem.** Two wrong answers, both reproduced on real photos.

- A sensor adds its noise after the lens has blurred the image, and the score took that noise for detail. With a deviation of 3 in 255, none of 210 blurred photos counted as blurred.
- The network takes smooth areas for water. Of 744 blurred versions of dry drone photos, 251 gained over 0.2 of water, and the median of a strongly blurred dry flight was 0.99. Those ranked above real floods.

**Data.** For tuning, 50 drone originals of 9 to 12 megapixels (OpenDroneMap's Caliterra and Lewis, and Brighton Beach), 60 of FloodNet and 100 of Flood Area Segmentation. 300 of AIDER were scored only after the noise estimate was chosen, and once more with the final constants. Each photo got four blurs and three levels of white noise, and was saved at quality 92. No photo was blurred by a real lens, and real sensor noise is not white.

## The score

The share of the 50 large photos that count as blurred, after a Gaussian blur of 4 pixels unless the column says otherwise:

| Noise estimate | No noise | Noise 3 | Noise 8 | Blur of 75 pixels, no noise | Sharp, noise 8 |
| --- | --- | --- | --- | --- | --- |
| None | 100% | 0% | 0% | 26% | 0% |
| Fourth cumulants, which are 0 for Gaussian noise | 100% | 0% | 0% | 0% | 0% |
| Mean of the finest frequencies | 100% | 0% | 96% | 26% | 2% |
| Mean of three middle frequencies | 100% | 96% | 0% | 26% | 0% |
| Maximum of the diagonal frequencies | 100% | 100% | 100% | 26% | 8% |
| The same, and a second score of the thumbnail | 100% | 100% | 100% | 92% | 8% |
| **The same, and a floor under the total detail** | 100% | 100% | 100% | 100% | 8% |

**Wrong guesses.** I expected the cumulants to win, since they need no estimate. But quantization turns weak Gaussian noise into rare large values, whose cumulant is high. It also explains the two means: it erases noise at some frequencies and inflates it at others, so only a maximum bounds it.

The fifth column was a fault that nobody had reported: a very strong blur leaves only rounding errors in a block, and those looked sharp. Scoring the thumbnail cured most of it in 25 lines, and then called a fine uniform texture blurred. A floor of 30 per block does better in one. The least detailed real photo has 399.

The synthetic sample, whose land is white noise, scored 1 at first. Gravel or a canopy could too, so at most a deviation of 12 counts as noise.

## The ranking

| `water_fraction` is withheld | Dry photos of 744 that still gain over 0.2 | Large photos with a blur of 4 pixels that keep it |
| --- | --- | --- |
| Never | 251 | 100% |
| If blurred, unless the thumbnail has much detail | 12 to 28, by threshold | 28 to 80% |
| **If blurred** | 0 with the final score | 0% |

A blur of 4 pixels in 4,000 does not harm the estimate, but no threshold on the thumbnail separated it from one that does. On AIDER's dry photos, 39 of 1,800 blurred versions still gain over 0.2, against 505. Four of its 300 originals count as blurred, none of them a flood.

A photo that is all calm water has no detail either. So the estimate stays in the output as `unreliable_water_fraction`, and the page lists the unscored photos by it, and says that they may be water.

## Burnt-in text

An independent test added one line of text to a blurred photo, as camera apps do. Its score fell from 0.69 to 0.02, and it ranked first with 0.995 of water. The energies were sums over the photo, so 1% of the blocks could supply all fine detail. They are now kept for 8 by 8 tiles.

The table has the share of 22 large drone photos that count as blurred. 220 smaller flood photos were used too, and ranked the options alike.

| Tiles that count | Sharp | Sharp, at 30% of the contrast | Blurred, with a line | With a box | With four corners |
| --- | --- | --- | --- | --- | --- |
| All | 0% | 5% | 0% | 0% | 0% |
| The inner 6 by 6 | 0% | 23% | 100% | 0% | 100% |
| The inner 4 by 4 | 5% | 23% | 100% | 100% | 100% |
| All but the 8 most detailed | 0% | 23% | 100% | 86% | 36% |
| All but the 16 most detailed | 0% | 50% | 100% | 100% | 100% |
| **Without those of the 16 that exceed the 17th four times** | 0% | 5% | 100% | 100% | 100% |

On 300 AIDER photos, scored once afterwards through the module, the blurred ones with a line, a box and corners went from 176, 0 and 36 to 300, 299 and 300. It costs three sharp photos: 5 count as blurred, against 2.

Two other changes failed. Lower floors for noise and detail cured the photos of low contrast, and then missed all strongly blurred large photos with a noise of 1. A noise floor that follows the quantization step found strongly blurred, noisy photos of quality 75 (100% against 0%), and called 59% of the sharp ones of quality 60 blurred. The README names that limit.

## XMP

Some DJI photos have an empty EXIF GPS directory. The three public photos at hand with a position in XMP give ExifTool's values after their EXIF position is removed. The positions of exifr's 43 fixtures are unchanged.

Unsigned degrees beside `GPSLatitudeRef` gave the northern hemisphere until an independent test tried that form. A reference now gives the sign, and one that contradicts the value withholds the position.
