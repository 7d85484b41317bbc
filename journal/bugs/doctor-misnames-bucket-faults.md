# `doctor` blamed room for a bucket's fault, and `/readyz` passed a node that served nothing

**Found by** the tester `operator`, a model, on 0.4.0 (F16 and F8). The second script is `restored-leader-is-ready`.

**How it showed.** With a bucket that refused reads, jobs stood, and `doctor` spoke of room or quota and exited with 0. A restored coordinator that still waited for its peers answered `/readyz` with 200.

**Cause.** A store noted only failed writes and listings, and `doctor` called every hindrance a want of room. Readiness went by a coordinator's role, and not by whether it served.

**Fix.** A store notes the last failure of each kind of access, and forgets one that it will not try again after a minute. `doctor` names it. A leader that does not serve yet, and any member of a group that a restore holds back, is not ready, and says why.

**Cost.** None was measured.

**Tests.** `TestABucketThatRefusesReadsIsReported` and `TestARestoredCoordinatorIsNotReadyUntilItServes`.
