# One laptop set the pace of two labs

**Found by** a tester of the trust and ledger fixes, a model.

**How it showed.** When one volunteer joined two labs, every block went through that machine.

**Cause.** An unreleased rule drew all machines of one `--owner-each` invitation as one party.

**Fix.** The rule was undone.

**Cost.** [The bug that the rule was for](few-owners-make-a-quorum.md) stays open.

**Test.** `TestOneLaptopDoesNotSetThePace`, and `scenarios/one-laptop-paces-two-labs.py`, on real processes.
