# A wide culvert choked on small cells

**Found by** a tester, a model, who solved one stream on several sizes of cell.

**How it showed.** Four boxes of 4 × 2 m needed a head of 0.79 m on cells of 1 m, and 0.39 m on cells of 12 m.

**Cause.** A culvert was one link, so all its water passed through one cell at each end.

**Fix.** It has a link for each cell of its width, laid as [a breach's are](breach-loses-its-width.md). They share it by their depths, so one that is wider than its stream keeps its capacity. The head is 0.40 m on cells of 1 m.

**Cost.** Each link is rated at every step.

**Test.** `TestAWideCulvertNeedsTheSameHeadOnAnyCells`.
