# A pool with many jobs could not retire its old keys

**Found by** a tester of the operator's tools, a model, in trying [the fix that dates keys by the pool](admins-clock-disowns-seals.md), which caused it.

**How it showed.** With 25,000 sealed jobs, `replace-keys --finish` always said that the pool gave no answer in time.

**Cause.** The leader reads every seal for that request, which took 2.3 s. The client gave up after two seconds of silence.

**Fix.** The leader shows signs of life meanwhile, and stops if its caller has left. The client waits for as long as those come.

**Cost.** None.

**Test.** `TestTheLeaderShowsLifeWhileItReadsSealsAndStopsWithItsCaller` failed without the fix. `scenarios/many-jobs-block-new-keys.py` shows it on 35,000 jobs. A first test, of the client alone, passed without the fix, and was dropped.
