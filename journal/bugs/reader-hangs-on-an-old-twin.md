# A job that read a sound result waited for ever on an old twin's recheck

**Found by** a tester, a model, who tried to break [the tying of a job to all that have its source's result](dispute-misses-reader.md), which caused it.

**How it showed.** A group's machines were banned, so its job could never be checked again. The same job was sealed anew by others, with the same hash. A job that read the new export was never sealed.

**Cause.** A job waited for every source in doubt, though another source had the same result.

**Fix.** It waits for none whose result a twin upholds: one that is sealed, keeps its votes, and is in no doubt. It still shares the dispute of either.

**Cost.** None.

**Test.** The transcript `twin-in-doubt.txt`. The transcripts' rig gave every job one hash, and now gives another to a job with other sources.
