# Stolen gateway key poses as pool

Part of this bug is open.

**Found by** a reviewer, a model, in reading [an earlier record](../authentication.md).

**How it shows.** A revoked gateway's key can pose as the pool for up to 90 days, and read the token of a client with no `coordinator_pin`.

**Cause.** Only coordinators know which gateways are revoked, and a certificate lasts 90 days.

**Fixed so far.** A config file with no `coordinator_pin` takes its `ca_pin` for that, unless it is `web-pki`. Its commands then use a tunnel, which costs two more round trips. `TestAConfigFileWithOnePinShowsGatewaysNoToken` shows it.

**What stays.** A browser, curl or a script checks no list of the pool's, so only [new keys](../../docs/operating.md#replace-the-keys) shut the thief out. Certificates of a few days would shorten that time, but refuse every client whose clock is so far ahead, where 89 days are promised.

**A fix to try.** No client can learn of a revocation without asking, but a gateway need not hold a key that such clients accept. Its certificate could name no host, which the pool's own programs do not check, and it could pass every other connection to the leader unopened. The leader would then carry all that comes through a reverse proxy or an office's cache, agents included, and those connections would end with each change of leader. That was not built.

**Test.** `scenarios/known-bug-stolen-gateway-key-poses-as-pool.py` is expected to fail.
