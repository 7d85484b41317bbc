# Page misstates small things

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** The web page misstates some small things, such as 28% for a study that has done 29 shards of 100.

**Cause.** `percent` in `dom.js` rounds 100 × 0.29 down. The tester saw more, which has no test: a healthy study says "run it again" in its last seconds, and "before its next jobs" when none is due; deleting a job shows a throughput of 0 for 10 s; a rerun can end before it was submitted; and a failed job's kept shards go unmentioned.

**Test.** `scenarios/known-bug-page-misstates-small-things.py` is expected to fail.
