# A series' last row filled a low polder

**Found** as a lead, by reading [the rule for going on](large-basin-is-refused.md). No release had it.

**Cause.** A flood that went on after its series held the last row for up to 96 hours. That row could have a tenth of the flood's rise left in it, and a quarter of its peak. A polder below such a river or sea went on filling through its breach.

| The series | Loss | With the whole series |
|---|---|---|
| A flow from 2 to 100, cut off on its way down at 10 | 109,387 | 54,270 |
| Only its top: from 23 to 100, and down to 24 | 153,541 | 54,270 |
| A surge that is cut off at 9% of its height | 260,140 | 176,637 |

**Fix.** A flow, a surge or a storm's sea that is still falling goes on to its series' lowest value, at first at its own last rate. The first and third rows are then within 2%.
The second has no lowest value to go by. A flow that never comes under a tenth of its peak must now have levelled off, or the flood ends with its series, and the study is refused if that misses over 5% of the loss.

I did not let every flow fall to nothing. A hydrograph of three rows still falls steeply at its base flow, and a polder that such a flow really fills would lose too little in silence.

**Still so.** A series' lowest flow is taken for the river's base flow. Nobody mends a breach.

**Tests.** `TestAFlowThatIsStillFallingAtItsLastRowFillsNoPolder` and `TestASurgeThatIsStillFallingAtItsLastRowFillsNoPolder`.
