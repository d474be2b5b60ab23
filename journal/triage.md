# Photo triage

## Sources, fixed before any tuning

Training and tuning: ATLANTIS, FloodNet, Flood Area Segmentation, and dry photos from other flights and from roads.

Held out, to be scored once with the final model: AIDER (`flood` against `normal`), UC Merced (`river`, `harbor` and `beach` against all other classes except `golfcourse`, which has ponds), and the 18 photos of the Brighton Beach flight.
