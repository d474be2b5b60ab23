# Verification never finished under short intervals

Found by a review of the project's own records. After a recovery, a shard whose group changed faster than a reply timeout never regained its voters, if one member was silent.

A batch settled for a majority only after a timeout, and each new interval restarted it. A batch that an interval has cancelled once now ends at its first majority, and marks the other members as J4 allows. That costs a few needless marks.

`TestVerificationFinishesInShortIntervalsWithASilentMember` in `internal/protocol/repair` shows it.
