# A late answer kept the one sound store from catching up

**Found by** the pool simulator, at seed 102541 with `--log-only`: one of 15,000.

**How it showed.** Two stores of three were broken, and the sound one lacked eight entries. A broken coordinator led, as it should, but never sent them. So nobody served, for good.

**Cause.** That leader had also led the term before, and its link had lagged. Raft answers a message of an earlier term with an acknowledgement that has the new term and no index. The leader, who was still probing, read that as "I have everything up to 0". It went on from entry 1, which was long compacted, and a broken store has no snapshot to send. In a sound pool the same costs a needless copy of the whole store.

**Fix.** An acknowledgement without an index counts only if it tells of a later term. No real one has index 0, since every log starts after entry 1.

**Test.** `TestAnAnswerToAnEarlierTermCostsNoSnapshot`.
