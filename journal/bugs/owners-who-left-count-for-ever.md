# Owners who had left still counted

**Found by** a tester of the trust and ledger fixes, a model.

**How it showed.** Three of five owners ran `leave`. The other two ran every shard, and none was accepted for three days. 0.4.0 waited ten minutes.

**Cause.** The pool counts absent owners, so that hiding them does not shrink a quorum, and `leave` told it nothing.

**Fix.** `leave` sends a farewell that is signed with the worker's key, and the log keeps it. That worker no longer counts, and nor does a banned one. Three things could have made that a hole.

- A gateway cannot sign a farewell. It cannot replay one either, since the ledger takes only a later date than the last.
- A cloned machine is told to run `leave`, and shares its key with one that stays. So a worker counts again as soon as it connects, and a farewell makes it connect.
- A liar could vote and then leave, so that a pool of five took two votes. So a block's voters always count, and leaving ends a worker's streak.

**Cost.** Two new commands in the log. `leave` waits up to 20 s for a pool that does not answer, and then says that it was not told. Such an owner, or one who only switches off, counts for three days or until a ban.

**Tests.** `owners-leave.txt`, `TestOnlyAWorkersOwnFreshFarewellCounts`, `TestJoinWorkPauseAndLeave`, and `scenarios/owners-who-left-count-for-ever.py` on real processes.
