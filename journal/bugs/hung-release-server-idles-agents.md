# A release server that hung idled agents for an hour

**Found by** a tester, a model, on this release's code.

**How it showed.** Agents fetched a release, and its server then took requests and answered none. A job of eight instant shards had no run after two minutes.

**Cause.** An agent asks once more whether the release is still offered, after it has finished its work. That request had the download's limit of an hour.

**Fix.** It has 20 s. The agent then goes back to work, and looks again later.

**Cost.** An update is put off if its server takes longer than that over a small file.

**Test.** `TestAServerThatHangsKeepsADrainedAgentWaitingOnlyBriefly`.
