# A gateway whose disk was full for a moment forgot the new coordinators

**Found by** a tester, a model, on 0.6.0.

**How it showed.** After its next restart it dialled only a retired host.

**Cause.** It counted its note as saved before it had written it.

**Fix.** A write that has failed is tried again at each word from the leader.

**Cost.** A gateway with read-only settings tries one write every few seconds, and warns once.

**Test.** `TestANoteThatCouldNotBeWrittenIsWrittenLater`.
