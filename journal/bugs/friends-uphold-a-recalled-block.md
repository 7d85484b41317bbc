# Two friends of a banned liar could uphold a recalled block

**Found by** a tester of the archive, a model, as a lead. No release had it.

**How it showed.** Three novices sealed a job wrong, and earned trust while it was archived. One was banned. The other two were asked again, agreed, and ended the recheck. Owners who joined later were never asked. This was shown on the rules alone, not on real processes.

**Cause.** A recalled block has no votes, so its old backers vote anew with the standing that they have now. Two trusted ones were a quorum.

**Fix** (`ledger/tally.go`). A vote for a recalled block's sealed answer has no risk budget, so that answer needs three owners, or a vouched vote. A pair can still dispute it.

**Cost.** A recalled block takes three runs where it could take two. Among two owners its recheck [waits for a third](small-pools-wait-or-fail.md).

**Test.** `archive-takes-no-pair.txt`.
