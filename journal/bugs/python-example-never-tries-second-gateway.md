# `submit.py` never gets past a frozen gateway

**Found by** a tester of the web page, plain HTTP and updates.

**How it showed.** With the first of two gateways frozen, it failed after 60 s.

**Cause.** One try may take all of its patience, and every call starts at the first gateway.

**Fix.** Each try first asks `GET /me`, for 5 s. A call starts at the gateway that last worked, and its patience starts at its first failure, so a gateway that freezes in mid-call is got past too.

The example also exited with 0 for a disputed job, as a tester of plain HTTP had suspected. It now exits with 1 and says why, as the commands do.

**Cost.** One more request for each call.

**Since 0.8.0** [a package](../python-package.md) that runs the command has replaced the script, so its test is gone too.
