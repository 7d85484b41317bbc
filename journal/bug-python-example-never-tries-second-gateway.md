# `submit.py` never gets past a frozen gateway

**Found by** a tester of the web page, plain HTTP and updates.

**How it showed.** With the first of two gateways frozen, it failed after 60 s.

**Cause.** One try may take all of its patience, and every call starts at the first gateway.

**Open.** No fix has been tried. A try should connect within a few seconds.

**Test.** `bugs/python-example-never-tries-second-gateway.py`, which is expected to fail.
