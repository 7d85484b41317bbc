# A replacement at the dead coordinator's address never caught up

**Found** by the tester of the operator's tools.

**How it showed.** `replace-coordinator` hung if the new coordinator had the dead one's address, and a name that sorted before it.

**Cause.** A hello had no addressee, so the new one also took those that were meant for the dead one. Nor did requests for objects or keepers' tasks check who answered, so one disk could count as two copies.

**Fix.** A hello names its addressee, and others drop it. An answer about objects or a task counts only if its certificate has the name that was asked. `add-coordinator` refuses the address of another that is running. Its first version also refused that of one which had stopped in the last 2 s, so it now looks again after that time.

**Cost.** None. Release 0.4.0 ignores the new field.

**Test.** `TestAnAddressPassesOnlyFromACoordinatorThatIsDown`, in `internal/node`.
