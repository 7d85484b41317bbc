# A swift river passes a bridge too easily

**Found by** a tester, a model, in trying [the limit on speed](../flood-speeding-up.md) on sloping channels. The earlier trials had level land before each gap.

**How it shows.** A bridge narrows a straight channel of 40 m, on cells of 5 m. Without it the river is 1.5 m deep. The table divides its flow by the critical flow of the head before it. Release 0.7.0 had only friction at any bridge.

| Slope | Froude number | A quarter is open | Half | Three quarters |
|---|---|---|---|---|
| 0.1% | 0.31 | 1.03 | 0.97 | 0.69 |
| 0.2% | 0.44 | 1.04 | **1.19** | 0.90 |
| 0.4% | 0.62 | 1.04 | **1.31** | 1.11 |
| 0.8% | 0.87 | 1.06 | **1.74** | **1.24** |
| 1.6% | 1.23 | 1.13 | **1.85** | **1.24** |

So the head before the half-open bridge is 0.2, 0.4, 1.0 and 1.4 m too low. With `subgrid = 2` that bridge is within 1.08, but for the steepest.

**Cause.** Water counts as having paid for three times the square of its speed, so that it rounds the corners of its cells for nothing. In swift water that spare head is enough to pass a mild narrowing.

**Tried.** Counting half of what was paid toward the critical flow gave 1.02, 1.05, 1.46 and 1.78. But slanting channels with no bridge then stood up to 2.4 times as deep as Manning's formula says.

**Left to try.** Give the spare head only where the channel's whole section does not shrink. That needs each face to know its section, as `hydro/neck.go` does for up to three faces.

**Test.** `TestKnownBug_swift_river_passes_a_bridge_too_easily`.
