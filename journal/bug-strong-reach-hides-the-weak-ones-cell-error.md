# A strong reach hides a weak one's error of the cells

This bug is open. A tester, which was a model, found it. A second reach that hardly ever fails cuts the stated error to 3%, where smaller cells move the loss by 20%.

**Cause.** The floods on split cells open every reach. The polder then fills through the strong one, and not by the creek that decides its loss.

**A fix to try.** Open each reach alone, and weigh it by its part of the loss. None has been tried.

**Test.** `scenarios/known-bug-strong-reach-hides-the-weak-ones-cell-error.py` is expected to fail.
