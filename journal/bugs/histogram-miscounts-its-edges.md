# A value on a bin's edge was counted in the bin below

**Found by** the tester `replay`, a model, on 0.4.0 (6).

**How it showed.** 14% of losses were at a cap of 1,000,000, and the table said that none reached it.

**Cause.** The kernel truncated a rounded quotient, while the table printed edges that it worked out in another way.

**Fix.** Both take the edges from `kernel/bins`, and the kernel searches them. An edge near zero in a wide range is also rounded to the digits that are sure.

**Cost.** A kernel that is built again with `kernel/summary` has other bytes, and so another contract. Stored jobs keep their hashes and their counts.

**Test.** `TestAValueOnAnEdgeIsInTheBinThatStartsThere`.
