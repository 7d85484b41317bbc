# Stolen gateway key poses as pool

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](authentication.md).

**How it shows.** A revoked gateway's key can pose as the pool for up to 90 days, and read the token of a client with no `coordinator_pin`.

**Cause.** Only coordinators know which gateways are revoked, and a certificate lasts 90 days.

**A fix to try.** Give gateways certificates of a few days, or have clients fetch a signed list.

**Test.** `scenarios/known-bug-stolen-gateway-key-poses-as-pool.py` is expected to fail.
