# The upgrade unsealed a finished set

A tester, a model, found this. [A fix](incomplete-sweep-reads-as-sealed.md) caused it. A study that had been marked complete with fewer jobs than places became `failed`, and a sweep with a deleted variant ran for ever.

**Fix.** The upgrade notes how many places each complete study has, and has a sweep wait only if its last variant was never submitted. That costs nothing.

**Tests.** `TestAnUpgradeTellsASweepThatBrokeOffFromAStudyThatIsComplete` fails without the fix, and the tester's script passes.
