# A backup over a buffered uplink sent the lead round in circles

**Found by** a tester, a model, who tried to break [the fix for lagging leaders](lagging-leader-stays.md), which caused it.

**How it showed.** A backup filled the leader's uplink, and its 0.4 s of buffer. The leader stepped down as far from the rest, which broke the backup off, 14 times in 90 s.

**Cause.** A leader took the queue of its own sending for distance. And two members could give way to each other for ever, in favour of a third that was never elected.

**Fix.** A leader that is far while it sends a backup stays, and so does one that is far within ten minutes of another's giving way. It stays until it is near again.

**Cost.** A second leader that really lags within those ten minutes is not replaced. Commands are slow while a backup fills such a link, as in 0.4.0.

**Test.** `TestALoadThatSlowsWhoeverLeadsMovesTheLeadAtMostOnce`.
