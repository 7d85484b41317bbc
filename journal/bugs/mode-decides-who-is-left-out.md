# The mode decided who was left out

A tester, which was a model, found it in 0.6.0. One study gave 30,195 in fast mode and 150,186 in full mode, since only the first left a boathouse out.

**Cause.** The yearly flood was never solved. Each mode took the nearest smaller flood of its own ladder.

**Fix.** Both modes, and a draft, now solve that flood in a job of its own. It costs one more flood, and only if the ladder's next larger flood damages some building.

**Test.** `TestBothModesLeaveOutTheSameBuildings`.
