# `sweep stop` stopped nothing after an extension

**Found by** the testers `clients` (5) and `rules` (8), both models, on 0.4.0.

**How it showed.** The command exited with 0, and every variant ran on to its end.

**Cause.** Any variant with an older job counted as stopped already, so that a repeated command would keep to its first choice. An extension has an older job too.

**Fix.** A variant counts as stopped only if its predecessor was stopped as it, or was longer.

**Cost.** None.

**Test.** `TestStoppingASweepKeepsTheWorkOfTheExtensionThatHasComeFurthest`.
