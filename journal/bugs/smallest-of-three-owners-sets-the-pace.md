# The smallest of three owners set the pace

**Found by** a tester of the trust and ledger fixes, a model.

**How it showed.** Two servers and a laptop of one class took about 30 times as long as on 0.4.0.

**Cause.** A pair of one class needed a third vote, which only the laptop could give.

**Fix.** Pools of up to four owners and under 1,000 machines keep their pairs.

**Cost.** [Two machines that share a bug](two-faulty-machines-agree.md) can still win in such a pool. Among five or more owners of one class every block needs a third owner, so two large ones still wait for the small ones. That is the price of withstanding two who are wrong.

**Test.** `TestOneLaptopDoesNotSetThePace`, and `scenarios/smallest-of-three-owners-sets-the-pace.py`, on real processes.
