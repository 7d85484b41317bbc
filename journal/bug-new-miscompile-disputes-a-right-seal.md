# A miscompile that nobody has found yet can dispute a right seal

This is what [the fix for known faults](bug-faulty-engine-disputes-a-right-seal.md) leaves. An engine begins to miscompile, as after an update, and a ban has an earlier job rechecked before any sample has shown that.

**Cause.** `Trial.isOrdinary` holds no trial when an engine contradicts its own earlier votes, since that is how every lie looks too.

**Not tried.** Every dispute could wait for two runs on the other compiler.

**Test.** `TestKnownBug_new_miscompile_disputes_a_right_seal`.
