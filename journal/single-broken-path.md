# One broken path is reported late

**Found by** an independent test of the core. Of nine broken paths among 20 devices, three to seven were in no `status` after 50 s. The manual promises about 25 s.

**Cause.** A device probes one random member every 10 s. That finds a fault of the device at once, but a fault of one path only after about 5 s for each member.

**Open.** Probing every member in each interval would find it, and multiplies the idle probes by up to 100. The transport's record of unanswered sends could choose the peer instead, but covers only paths in use. Neither was built.

**Test.** `TestOneBrokenPathIsFoundInTime`, which is expected to fail.
