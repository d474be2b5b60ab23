# A route crossed a blocked line

**Found by** an independent test of the built-in programs. A line across a dual carriageway closed only one side.

**Cause.** A line that is within 20 m of roads throughout was taken for a copy of a road, and lost up to a quarter at each end.

**Fix.** An inexact line also blocks all that it crosses. Only a line of over 80 m that runs along roads may overshoot a junction, by 5 m.

**Test.** `TestLineBlocksEveryRoadThatItCrosses`

**Cost and wrong guesses.** A short copy that overshoots a junction closes the cross road. Trimming whenever the line runs along some road would fail beside a side street. Never trimming closed the detour of an ordinary traced road.
