# Between the steps of `replace-keys`, curl rejects what `tidepool ca` prints

**Found by** a tester of the web page, plain HTTP and updates, also in 0.4.0.

**How it showed.** curl and `submit.py` failed with "path length constraint exceeded", even with a fresh `tidepool ca`. The operator's `pool/ca.pem` worked.

**Cause.** The command prints the old authority, which may sign no intermediate, so OpenSSL refuses the link from it to the new one.

**Fix.** `tidepool ca` prints both authorities. A node's chain has the new one only as signed by the old, which Python does not take as a root. So the command asks the leader for the self-signed one, and checks it against the leader's own certificate.

**Cost.** One more endpoint, `GET /authority`. A file from before the first step must still be fetched again, as after the second.

**Test.** `TestAPoolsKeysAreReplacedInMidJob` checks each gateway against what the command prints, after each step. The script is `scenarios/new-keys-shut-out-curl.py`.
