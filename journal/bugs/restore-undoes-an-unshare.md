# A restore undid an unshare

**Found by** a reviewer, a model.

**How it showed.** A job was shared, backed up and unshared. After a restore the reader got its export again, though the gateway had been up throughout.

**Cause.** The gateways' lists of revocations had no shares.

**Fix.** A restore [ends every share](../lapsing-rights.md), and so does a new epoch that ends a halt.

**Cost.** Analysts share their jobs again.

**Test.** `scenarios/restore-undoes-an-unshare.py`.
