# A faster source was rejected for one slow period

Found by repeating `TestChainBypassesDevices`: its case "slow uplink" exceeded 6 s in 4 of about 500 runs.

In a traced run, the receiver behind the slow uplink got 32 chunks per period, and tried a source that gave 167 and then 53. Only the last period counted, and it was under twice 32, so the receiver went back to the slow source for a second. A trial now counts with the higher of its last period and its mean. `TestTrialIsNotJudgedByOneSlowPeriod` replays those figures.

After the change, the case passed 600 of 600 runs.
