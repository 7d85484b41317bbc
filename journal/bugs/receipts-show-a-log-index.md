# Receipts show a log index

**Found by** a tester, a model, as a lead. It is true, but is ruled out as a bug.

**How it shows.** The receipt of a change has the log index and the time of the newest audit entry, signed but not encrypted. From two of them, an analyst can tell how many commands the pool took in between.

**Why it stays.** That names no analyst, job or change, and the manual promises no secrecy for the pool's load. `GET /fleet` gives every account the number of busy slots, and a job's `seal_order` is a log index too. A new layout would also keep a coordinator of 0.6.0 from reading these receipts, and so from noticing a rollback in mid-upgrade.
