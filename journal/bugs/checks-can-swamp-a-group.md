# Checks swamped a small group

**Found by** the project's own work, as what [the fix for busy pools](busy-pool-checks-nothing.md) left. In a test with 44 busy machines, the checks of a group of four took 77% of those machines' runs.

**Cause.** The whole fleet's work earned the credit for checks, and only the group's machines could spend it.

**Fix** (`dispatch/checkshare.go`). Each group has its own credit, which only its own machines earn.

**Cost.** A small group's checks take longer on a busy pool. Its machines are still drawn for the checks of public jobs as often as any others, since the stated odds need that.

**Test.** `TestAGroupsChecksTakeOnlyTheirShareOfItsMachines`.
