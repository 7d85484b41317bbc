# Between the steps of `replace-keys`, curl rejects what `tidepool ca` prints

**Found by** a tester of the web page, plain HTTP and updates, also in 0.4.0.

**How it showed.** curl and `submit.py` failed with "path length constraint exceeded", even with a fresh `tidepool ca`. The operator's `pool/ca.pem` worked.

**Cause.** The command prints the old authority, which may sign no intermediate, so OpenSSL refuses the link from it to the new one.

**Open.** No fix has been tried. It should print both authorities.

**Test.** `bugs/new-keys-shut-out-curl.py`, which is expected to fail.
