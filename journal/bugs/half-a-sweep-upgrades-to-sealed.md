# Half a sweep was sealed after an upgrade

A tester, a model, found this. A sweep of 0.5.0 that had broken off after two of four variants was shown as sealed and 100% done.

**Cause.** A set that was gathered from labels never expected more jobs, and its state looked only at those that it had.

**Fix,** from version 6 of the rules. Such a set expects jobs until each place has one. The entry that raises the rules mends the sweeps that 0.6.0 has gathered.

**What failed.** That entry first had every sweep wait that lacked a variant. A second tester showed that one whose variant had been deleted then ran for ever. The variants' keys tell the two apart.

**Cost.** Such a sweep is `running` until it is submitted again or cancelled.

**Tests.** `TestAnUpgradeTellsASweepThatBrokeOffFromAStudyThatIsComplete` fails without the fix, and the tester's script passes.
