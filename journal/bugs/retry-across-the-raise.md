# A change that was repeated across the raise to rules 4 could apply twice

**Found by** a tester, as a lead from reading. It was shown against a stand-in for the pool, and not on real processes.

**How it showed.** A first try took effect under rules 3, which keep no [request's key](late-retry-undoes-unshare.md), and its answer was lost. The rules rose. The client then heard that the pool heeds ids, and sent the change again.

**Cause.** The client asked whether the pool heeds ids now, and not whether it did at the first try.

**Fix.** A coordinator that has applied the raise says how long ago that was. The client repeats a change only if it began later, and otherwise says that the outcome is unknown.

**Cost.** One more header, until that coordinator restarts. One that restarts and leads again within a command's few seconds of the raise may not know of it.

**Test.** `TestASettingIsSentAgainWithItsID` in `client`, and `TestTheRulesRiseOnlyOnceEveryCoordinatorSupportsThem` in `internal/coordinator`.
