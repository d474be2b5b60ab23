# Photo triage

Two faults. The Go module took 2.35 MB of the 8 MiB that program and photo share, so a photo over 6.0 MB was refused. And the rule "smooth, and blue or brown" ranked asphalt first and a lake 10th among 18 drone photos.

**The target, an AUC of 0.9 on sources not used for tuning, was missed: 0.854 and 0.893 with the first weights, and 0.695 and 0.886 with the present ones, which use only permissive sources.**

## Size

Go's runtime alone exceeds the 0.89 MB that a 7.5 MB photo leaves. TinyGo would add a toolchain to CI and was not tried; clang is there already. The C module has 166 KB, of which 144 KB are weights. The tests compile the source if clang is present, and otherwise run the embedded module.

| JPEG made from drone photos | Go | C, including the network |
| --- | --- | --- |
| 12 MP baseline, 5.1 MB | 0.68 s, 4.5 MiB | 0.40 s, 3.8 MiB |
| 12 MP progressive, 4.3 MB | 0.60 s, 4.5 MiB | 0.30 s, 3.8 MiB |
| 48 MP baseline, 5.8 MB | 1.52 s, 9.0 MiB | 0.73 s, 7.3 MiB |
| 48 MP progressive, 7.8 MB | 1.27 s, 9.0 MiB, but too large to submit | 0.57 s, 7.3 MiB |
| 108 MP progressive, 3.9 MB | refused | 0.83 s, 12.8 MiB |

These are single runs of CPU time on a busy machine. The 48 MP files are mosaics of four photos, and the 108 MP file is an enlargement; no camera original above 16 MP was at hand.

Checks of the rewrite:

- On 166 JPEG files, 27 with a position, every field but `water_fraction` equals the Go program's.
- The thumbnail is within 1.5 levels of Pillow's on average, for 4 sizes and 3 subsamplings. Baseline and progressive files give identical thumbnails.
- 2,500 files with random bytes changed gave no report in a native build with AddressSanitizer and UBSan.

## EXIF fields

The reader assumed each field's type, so an altitude of 120 stored as LONG was taken for an offset and read 54. Accepting only the standard's types was the smaller change, but would drop coordinates stored as SRATIONAL, which worked. `tiff.c` now decodes every integer and rational type, and anything else becomes NaN, which fails the range check and gives a warning.

Other ways to a wrong value, now omitted: a repeated tag, a negative term beside a hemisphere, minutes after fractional degrees, a datum other than WGS 84, a two-dimensional fix, and the altitude of 0 that Android's camera writes when it has none.

Of 727 public JPEG files (ianare/exif-samples without `invalid/`, exifr's fixtures, and drone flights), 723 have ExifTool's size, 626 its position and 613 its altitude. None differs, and none that ExifTool reads is omitted. Four are refused as corrupt, truncated or not YCbCr.

## Water: the first weights

### Sources

The held-out sources and their classes were committed before any training. The final model was scored on them once.

| Source | Copy on GitHub | Training photos | Labels |
| --- | --- | --- | --- |
| ATLANTIS (iWERS lab, University of South Carolina) | smhassanerfani/atlantis | 4,641 | Masks. Ditch, marsh, spillway and glacier count as unknown. |
| FloodNet (Bina Lab) | msbutler/cs205final | 330 | Masks: flooded road, water, pool |
| Flood Area Segmentation (Faizal Karim) | R15EN/flood-area-segmentation | 224 | Masks |
| Aerial imagery of Dubai (Humans in the Loop) | Kaarti22/satellite-imagery | 65 | Masks |
| RSSCN7 (Q. Zou and others) | palewithout/RSSCN7 | 2,377 | Classes: river and lake, or dry |
| Intel Image Classification | keshav1245/Image-Classification-using-AlexNet-CNN-Model | 2,488 | Classes: sea, or dry |
| CamVid (University of Cambridge) | alexgkendall/SegNet-Tutorial | 122 | Assumed dry |
| OpenDroneMap: caliterra, copr, langley, lewis | OpenDroneMap/odm_data_NAME | 125 | Model-labelled as dry |
| AIDER (C. Kyrkou, T. Theocharides) | Mr1823/Flood-Detection, all three splits | held out | `flood` against `no_flood` |
| UC Merced (Y. Yang, S. Newsam), saved as JPEG at quality 92 | 527760681/Keras-Remote-sensing-image-retrieval | held out | `river`, `harbor` and `beach` against the rest, without `golfcourse`, which has ponds |
| Brighton Beach flight | pierotofy/drone_dataset_brighton_beach | held out | Model-labelled |

Validation is ATLANTIS's own split, CamVid's test split, and a seventh of the other labelled sources. FloodNet is split by blocks of 50 IDs, because neighbours overlap. 46 photos whose 16x16 thumbnails resemble one of AIDER were left out; a different crop of the same photo could remain.

### Options

A network on a 160x120 thumbnail sees the same scale in a 12 MP photo as in the small public photos. Features of 8x8 JPEG blocks would not. For a large photo the block means suffice; a small one needs the inverse DCT and the refinement scans.

| Model | Training CPU time | ATLANTIS | FloodNet | RSSCN7 | Intel | Pooled validation AUC |
| --- | --- | --- | --- | --- | --- | --- |
| The colour rule | | 0.519 | 0.704 | 0.673 | 0.640 | 0.627 |
| 7 layers, up to 48 channels, without RSSCN7 and Intel | 408 s | 0.817 | 0.977 | 0.963 | 0.871 | 0.907 |
| The same with them | 395 s | 0.808 | 0.991 | 0.984 | 0.911 | 0.934 |
| 9 layers, up to 48 channels | 531 s | 0.812 | 0.973 | 0.985 | 0.926 | 0.944 |
| 8 layers, up to 64 channels, 13,000 steps (chosen) | 899 s | 0.844 | 0.982 | 0.987 | 0.960 | 0.957 |

Width and steps changed together, and the AUC was still rising. For the chosen model, the mean of sigmoid(2 x logit) gave 0.957, the plain sigmoid 0.955 and a clamped line 0.954, which ties many photos at 0. Averaging with the mirror image gained 0.001 for twice the time, and was dropped.

### Held out

| Source | Colour rule | Network, in the sandbox (95% bootstrap interval) |
| --- | --- | --- |
| AIDER | 0.695 | 0.854 (0.835 to 0.872) |
| UC Merced | 0.616 | 0.893 (0.872 to 0.914) |
| Brighton Beach: ranks of the two photos with much lake | 10th and 9th | 1st and 2nd |

Validation overstated the result by 0.06 to 0.10. A look at the errors afterwards, which changed nothing in the model:

- AIDER labels floods, not water, which I overlooked when I chose it. About half of a sample of its 200 highest-scoring negatives show a sea, lake or river (model-labelled). The rest are real errors: night, snow, haze and some asphalt.
- The Brighton Beach margin is thin. The shallow green lake fills about a quarter of one photo but scores 0.052, and dry photos reach 0.034. A third photo, with water in one corner, scores 0.001.

## Water: permissive sources only

56% of the first weights' training samples came from sources that forbid or do not grant redistribution. [The present sources](../programs/triage/training/README.md) have 852 photos instead of 10,372.

| Candidate | Decision |
| --- | --- |
| ATLANTIS | 847 of its 5,195 photos are CC BY or US government works, but its masks have no licence. 462 photos were model-labelled with polygons. In the training split, 95% of the pixels labelled as water and 98% of those labelled as dry agree with the masks; no label was changed after that check. |
| Flood Area Segmentation | No evidence of the photographers' permission, so validation only, without the photos that resemble one of AIDER. |
| Dubai | Only third parties' statements of CC0 were at hand, so validation only. |
| OpenDroneMap's Seneca, and the O'Briens flight | Permissive, but near-infrared. |
| UC Merced | Public domain, but more useful held out. |

The architecture is unchanged. The table gives the AUC of cells on validation, with one seed each.

| Augmentation | Steps | Dubai | Flickr | Flood Area | FloodNet |
| --- | --- | --- | --- | --- | --- |
| Crops and colour jitter | 2,500 | 0.298 | 0.957 | 0.698 | 0.935 |
| + water repainted as muddy | 2,500 | 0.402 | 0.941 | 0.776 | 0.962 |
| + grass and roads repainted as a flood | 2,500 | 0.462 | 0.944 | 0.792 | 0.972 |
| + mosaics of four crops | 2,500 | 0.274 | 0.942 | 0.817 | 0.974 |
| + ground repainted as dry soil, with a repaint rate for each source | 2,500 | 0.372 | 0.949 | 0.829 | 0.938 |
| + water repainted as dark blue or green (A) | 2,500 | 0.665 | 0.940 | 0.807 | 0.923 |
| A without repainting Flickr photos | 2,500 | 0.433 | 0.945 | 0.792 | 0.872 |
| A with half the weight on Flickr | 2,500 | 0.595 | 0.934 | 0.827 | 0.922 |
| A | 6,000 | 0.611 | 0.960 | 0.781 | 0.906 |
| A + ground repainted as marked asphalt (B) | 2,500 | 0.614 | 0.948 | 0.801 | 0.923 |
| **B (chosen)** | 10,000 | 0.725 | 0.952 | 0.784 | 0.962 |
| B with half the weight on Flickr | 10,000 | 0.679 | 0.959 | 0.771 | 0.948 |
| B with repaint rates of 0.35 and 0.4 | 10,000 | 0.684 | 0.953 | 0.790 | 0.963 |
| B + uneven lighting | 10,000 | 0.762 | 0.967 | 0.785 | 0.939 |
| B + crops squashed to an oblique view | 10,000 | 0.752 | 0.958 | 0.794 | 0.937 |
| B + both | 10,000 | 0.698 | 0.960 | 0.779 | 0.951 |
| B + both, and translucent paint | 10,000 | 0.728 | 0.967 | 0.760 | 0.944 |

No variant of B gained 0.01 in the mean, so the simplest stayed. A scored the tests' synthetic car park 0.76, because it had learnt that any smooth area is water. The asphalt was added for that reason, so that test is no independent evidence. Longer training lowered the AUC on Flood Area, probably because the network learns the paint.

Only the chosen run was scored on the held-out sources, once. They are the earlier ones, so the first weights' errors on them were known.

| Source | Colour rule | First weights | Present weights (95% interval) |
| --- | --- | --- | --- |
| AIDER | 0.695 | 0.854 | 0.695 (0.666 to 0.720) |
| UC Merced | 0.616 | 0.893 | 0.886 (0.863 to 0.908) |
| Brighton Beach: ranks of the two photos with much lake | 10th and 9th | 1st and 2nd | The first two of 17 |

**On AIDER's floods the network is no better than the colour rule.** Only two training photos show a flood obliquely from the air, and painted floods did not replace real ones. On Flood Area the mean estimate is 0.20 where the masks have 0.42, and 28 of the 217 photos with over 20% of water score below 0.05. Next to try: oblique flood photos by US government agencies, with new held-out sources.

### C against PyTorch

On the held-out photos the module differs from PyTorch by 0.001 to 0.003 on average for each source, and by 0.053 at most. The texture feature takes a fourth root, which magnifies the rounding of Pillow's decoder in smooth areas. Thumbnail-sized fixtures differed by up to 0.018, so the test uses larger ones and the 8-bit weights, and allows 0.01.

Five mutations of `water.c` each fail it: returning 0, another logit factor, chroma scale or texture offset, and no dilation. At first `go test` still passed from its cache, because only clang had read the source. The tests now open the source directory.

## Water: painted floods and fields

**Rejected: it was better on validation and worse on the held-out sources, so the weights are unchanged.** Commit 8a92fc5 has the scripts.

No further permissive photos were obtained. The repositories of LADI (oblique, by the Civil Air Patrol) and MediaEval's floods hold no data set. The USGS photos of Lake Ontario and a full copy of COCO, whose CC BY part would add streets, were too large to copy. So only the augmentation changed, and validation became the AUC of whole photos, with RSSCN7 and Intel as negatives. One seed each:

| Augmentation | Steps of 24 crops | Flood Area against RSSCN7 | Flood Area against Intel | RSSCN7 | Intel |
| --- | --- | --- | --- | --- | --- |
| B | 2,000 | 0.896 | 0.703 | 0.897 | 0.750 |
| B + tiled scenes from a high flight, flooded with smooth water | 2,000 | 0.906 | 0.734 | 0.895 | 0.738 |
| The same with dry flights as tiles, ripples and JPEG noise | 2,000 | 0.867 | 0.789 | 0.879 | 0.771 |
| The same with little painted soil | 2,000 | 0.860 | 0.829 | 0.865 | 0.785 |
| B + a flood with a ragged shore over untiled photos | 2,000 | 0.897 | 0.860 | 0.838 | 0.750 |
| The same + painted fields | 2,000 | 0.883 | 0.855 | 0.833 | 0.772 |
| The same + blur and noise | 2,000 | 0.859 | 0.882 | 0.816 | 0.766 |
| Present weights | 10,000 of 32 | 0.904 | 0.800 | 0.914 | 0.884 |
| 12% muddy floods | 12,000 | 0.919 | 0.861 | 0.890 | 0.861 |
| 20% floods, 8% fields | 12,000 | 0.916 | 0.851 | 0.876 | 0.867 |
| 12% floods, 12% fields | 12,000 | 0.913 | 0.848 | 0.895 | 0.849 |
| **6% floods, 4% fields (candidate)** | 12,000 | 0.919 | 0.870 | 0.884 | 0.902 |

The short runs were scored on about half of the photos. Only the candidate was scored on the held-out sources, once:

| Source | Present weights | Candidate (95% interval) |
| --- | --- | --- |
| AIDER | 0.695 | 0.676 (0.648 to 0.702) |
| UC Merced | 0.886 | 0.834 (0.808 to 0.858) |

Keeping the present weights is thus one choice made on those sources. Paint raised the mean estimate on real floods only from 0.20 to 0.24, where the masks have 0.42. It probably also made beige roofs and ground look wet. What is missing is real oblique photos, both flooded and dry.

The candidate differed from PyTorch by 0.015 on a fixture, above the test's 0.01, because Pillow rounds its samples. That commit's `write_fixtures.py` decodes without rounding, and the test then passed; use it for the next weights. On a processor without BF16, training is nine times faster without `torch.autocast`.
