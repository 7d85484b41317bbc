# An outsider kept a group's job waiting

**Found by** a tester of the trust and ledger fixes, a model. Its cause, fix, cost and test are told with [the bug whose fix it followed](two-crashes-strand-small-pool.md).
