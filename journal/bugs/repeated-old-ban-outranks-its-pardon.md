# A repeated old ban outranked its pardon

**Found by** a tester, a model.

**How it showed.** Release 0.6.0 banned a machine, and this release let it in. After three restores, the last of which had the pardon, it was banned again.

**Cause.** That ban has no stamp. A pool that repeated it took it for a new one, and stamped it with the time.

**Fix.** It is repeated with the lowest stamp.

**Cost.** None.

**Test.** `TestABanOfEarlierRulesStaysTheOldestWhenItIsRepeated`, in `internal/pool/ledger`.
