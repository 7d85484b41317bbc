# An analyst paid for another's job

A tester of quotas found this. Two analysts submitted one input, and the first deleted her job. She was charged for the file for as long as the second kept his.

**Cause.** A file keeps its first upload's packs, and each pack was charged to whoever sent it.

**Fix.** From version 4 of the rules, a deletion takes those who no longer use a file off its holders, and frees their spare copies (`ledger/freeing.go`). Packs whose sender is no holder are charged to one who is (`ledger/quota.go`).

**Cost.** She uploads the file again if she needs it later, as she would have had nobody shared it. Of several holders, one pays.

**Test.** `TestASharedInputIsChargedToThoseWhoStillUseIt`, and the tester's script.
