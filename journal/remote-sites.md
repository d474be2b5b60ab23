# Finding slow and distant sites

## Problem

Beside a camp of 600 ms and 1 Mbit/s, the other camps' jobs took up to 20 s, and two devices were evicted in 90 s: replicas filled that camp's link. Placement, polls and rounds can leave such members out, if the view names them.

## Options

| Option | Verdict |
| --- | --- |
| Fixed thresholds | A mesh of only satellite sites would have no member left. |
| The leader times its rounds | They pass through relays, and a leader behind the satellite sees everyone as distant. |
| The estimate of the uplink that jobs give | A device that submits nothing has none, and holds shards all the same. |
| The rate at which blobs leave | Most of them go to the same site. |
| Every device probes | 1,000 devices would fill the link that they measure. |
| Three members of each site probe other sites, and compare with those sites' results | **Chosen.** Eight small probes a minute show distance, and one of 16 KB every five minutes shows the rate. |

With it, the slowest job of the other camps took 1.1 s, and nobody was evicted. In the simulator, a satellite site commits within 10 s of its link's return after outages of 2 s to 5 minutes, also behind a NAT. An overload beside a satellite, which had left jobs slow on half of the seeds, ends cleanly on all 20.

## What failed

- Eight random peers were half distant too often when two of five sites were. The sample is now stratified by site.
- A site that was evicted as a whole had nobody left to follow, and returned as near.
- Four times the others' transfer time missed an uplink of 0.7 Mbit/s beside ones of 10. The factor is two.
- A verdict among the first five members of a new mesh stood for a minute. Growth by a quarter now repeats the survey.

## One estimate of the uplink

Large uploads, small uploads and dispatches each kept a time per byte. They now share one bound, and one mean over large transfers. A single number was not enough: one small upload behind a stalled member would show a sixteenth of 1 Mbit/s, and photos would be refused. A dispatch may have stayed inside the site, so its sample is ignored while an upload is late; otherwise wasted dispatches took three times their budget. The rate of blobs, which includes repair, still serves only the warning `repair_overloaded`.
