# A paused job was sealed without its fault search

**Found by** the tester `rules`, a model, on 0.4.0 (6).

**How it showed.** A job was paused while its caught worker's shard went round the fleet, and was sealed at once.

**Cause.** A pause ends the dispatcher's work on a job, and its searches with that. The sealer goes on, and found no search.

**Fix.** A job with no such work counts as searching if it has a catch that a resume would follow up.

**Cost.** A paused job in which a worker was caught is not sealed until it is resumed, even if that search had ended.

**Test.** The transcript `pause-during-search.txt`.
