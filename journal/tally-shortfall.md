# A shortfall counted as stock

**Found by** an independent test of the built-in programs. `Target 1000, Received 100, Balance 900` and `#inneed` gave 900 on hand.

**Cause.** Any balance after a receipt made a stock card, and an unknown hashtag yielded to its title.

**Fix.** A remainder is refused beside a target, after a dispatch that precedes its delivery, or above what its row leaves. Every word of a quantity's hashtag must be known.

**Test.** `TestShortfallIsNotStock`

**Cost and wrong guesses.** A stock card that omits its opening stock needs the title `Stock on hand`. Arithmetic alone would pass `Target 10, Received 6, Balance 4`.
