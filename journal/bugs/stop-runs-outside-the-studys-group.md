# A stop ran outside its study's group

A tester, a model, found this. A job had failed before its study was kept to a group. `stop` made a shorter one, which any volunteer ran.

**Cause.** A stop did not ask about the set's terms, as `seal` does.

**Fix,** from version 6 of the rules. Such a stop is refused. The shorter job takes over votes, so it cannot change its group.

**Cost.** That job's first shards can still be read, but are sealed only by running them in the group.

**Tests.** `TestAStopMakesNoJobOutsideItsStudysGroup` fails without the fix, and the tester's script passes.
