# A job that fitted every cache stood for a day

**Found by** the tester of the clients, a model, as it tried to break [an earlier fix](sweep-downloads-inputs-again.md).

**How it showed.** Short jobs had pushed a long one's input out of each cache twice. After they had ended, every agent still refused it.

**Cause.** That fix held a job's downloads against it for a day, whoever had evicted it, and whether or not they still ran.

**Fix.** A job that others have evicted may download its inputs once more, if they fit the cache beside those of the jobs that still run on this machine. A job that is being refused does not count, so of several that wait, one goes on. One that only evicts itself is still given back.

**Cost.** Such a job waits 15 s after its last rival, and may be downloaded over twice in a day. `--traffic` still bounds that.

**Test.** `TestAJobThatOthersEvictedGoesOnOnceTheyHaveEnded`.
