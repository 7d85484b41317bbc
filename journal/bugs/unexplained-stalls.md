# Two stalls that we could not reproduce

**Found by** the project's own work. Small jobs once [stood for 61 s](small-jobs-stand-behind-maps.md) beside a job of maps, in a run that also cut a server's power for 60 s. And large runs have changed leader with no fault: see [raft-library](../raft-library.md) and [sealing-at-scale](../sealing-at-scale.md).

**What we tried.** The fleet simulator showed neither. For 0.7.0 we ran three real coordinators, two gateways and `tidelab bench field-maps --agents 30 --shards 7000 --faster 6` on four cores. Beside it, one job of 20 shards followed another for 130 s. For 60 s of that, a follower was frozen.

**What we saw.** The 26 small jobs took 2.9 to 8.1 s each, and none took over 4.9 s during the freeze. The leader never changed.

That is one run, with far fewer machines than those that showed it, so it rules nothing out at their size. No cause is known, and nothing was changed. Coordinators now log why they leave a leader, so the next such change will explain itself.
