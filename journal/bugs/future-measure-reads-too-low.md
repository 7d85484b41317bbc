# A measure under a higher sea seemed to save little

**Found by** a tester. Raising floors under a higher sea was said to save $1.2 million a year. Against the same sea it saves $20.7 million.

**Cause.** Every scenario was compared with the baseline, so the sea's cost was taken off the floors' saving.

**Fix.** A scenario may name an earlier one that it is `against`. The report says "saves" or "adds" only if the two differ in one kind of change, and otherwise names the kinds.

Choosing that scenario by itself was weighed, and left: `difference` in `results.json` would then change its meaning under scripts that read it, whenever somebody added a scenario.

**Test.** `TestOnlyOneKindOfChangeIsSaidToSave`.
