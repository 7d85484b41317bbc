# A lost record lifted a ban

**Found by** a tester, a model, by reading. It was not run on the programs, and no release had it.

**How it showed.** A restore past a damaged record of a banned machine would forget the ban, though a gateway knew of it.

**Cause.** A leader ignored any list of revocations whose last change it had.

**Fix.** It heeds [such a list](../token-stamps.md) too, but for the bans that it may have lifted. So an account whose record came from an older backup also gets its token back.

**Test.** `TestAListFromThePastBansOnlyAMachineWhoseRecordIsLost`, in `internal/pool/ledger`.
