# A restore could not be confirmed again where it was made

**Found by** the pool simulator, at 13 of 30,520 seeds, such as 612254 with `--log-only`.

**How it showed.** A restore of five coordinators had two voters, and the second had come to lead. A coordinator that had been given up then came back, so the confirmation lapsed, as it should. `recover` on the first host then waited without end, though that coordinator asked for it.

**Cause.** Only a leader can confirm, and a staged restore used to have just one member.

**Fix.** A voter that is asked to confirm asks for the lead first.

**Test.** `TestARestoreIsConfirmedAgainOnAHostThatNoLongerLeadsIt`.
