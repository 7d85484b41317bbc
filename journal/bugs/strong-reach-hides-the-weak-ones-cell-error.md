# A strong reach hid a weak one's error of the cells

A tester, which was a model, found it. A second reach that hardly ever fails cut the stated error to 3%, where smaller cells move the loss by 20%.

**Cause.** The floods on split cells opened every reach. The polder then filled through the strong one, and not by the creek that decides its loss.

**Fix.** Once the years have run, the four reaches that add most to the loss are each opened alone, and weighed by what they add. An inner dike is opened with the outer ones. The larger of that and the old measure counts.

**Cost.** With several reaches, each of those takes as long as 45 floods, after the years. Opening all 64 that a study may have would have cost as much as 2,880.

**Test.** `TestAStrongReachDoesNotHideAWeakOnesErrorOfTheCells`.
