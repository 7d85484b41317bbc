# Five liars outvoted two labs

**Found by** a tester of the trust and ledger fixes, a model.

**How it showed.** Beside two honest labs of 50 machines, five volunteers who lied alike won every block.

**Cause.** An unreleased rule drew all machines of one `--owner-each` invitation as one party.

**Fix.** The rule was undone.

**Cost.** [The bug that the rule was for](few-owners-make-a-quorum.md) stays open.

**Test.** `TestFiveLiarsDoNotOutvoteLabs`, and `scenarios/five-liars-outvote-two-labs.py`, on real processes.
