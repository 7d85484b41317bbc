# An upgrade lowered a study's progress

**Found by** a tester, a model, in attacking the fix that caused it.

**How it showed.** A study that was under way showed 67% on 0.6.0, and 34% under an upgraded leader.

**Cause.** The new figure [counts shards too](a-studys-progress-goes-backward.md), and nothing held the old one.

**Fix.** A leader shows the old figure until the rules rise, and the set holds it then.

**Cost.** That study's progress stands still until the new figure has caught up.

**Tests.** `TestAnUpgradeKeepsTheProgressThatAStudyHasShown`, in `internal/pool`. `TestLives` now checks progress across the rise too.

**A later find.** Once `TestLives` allowed progress to fall only with new work, it showed one more case. Version 5 could show a stopped set at 100% while its last jobs were being sealed, and the upgrade lowered that to 67%. A set that was cut short now holds that figure too.
