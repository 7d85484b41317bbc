# A sweep listed a shared folder twice for every variant

**Found by** a tester, a model, as it tried to break [an earlier fix](growing-input-is-cut.md).

**How it showed.** With one folder of 40,000 files and 100 variants, `sweep submit` took 35 s of processor time. 0.4.0 took 1.5 s.

**Cause.** The check for changed inputs ran for each variant, in the sweep and again in each submission.

**Fix.** Inputs that variants share are listed once before the first submission, and again after any upload. `sweep run` lists them once at its end.

**Cost.** A change after that no longer stops the later variants, which have the same bytes as the first.

**Test.** `TestASweepListsSharedInputsBeforeItsFirstVariantAndNotForEach`.
