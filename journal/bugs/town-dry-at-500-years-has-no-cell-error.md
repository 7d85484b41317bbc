# A town that is dry for 500 years had no error of the cells

A tester, which was a model, found it. The study stated 0, and halving its cells moved the loss by 7%.

**Cause.** The 500-year flood stood for all rarer ones.

**Fix.** The 5,000-year flood is solved on split cells too. That town now states 16%.

**Cost.** A quarter more time in that check, and in a sub-grid's.

**Test.** `TestATownThatIsDryFor500YearsHasAnErrorOfTheCells`.
