# A column of text lost some of its commas

A tester, a model, found this in an unreleased fix. With semicolons, `1,250` and `1.250` in one of `text_columns` both became `1.250`.

**Cause.** Its decimal commas were changed, but its points were not checked.

**Fix.** They are checked as in any column. A column in which only some commas between digits would change is refused.

**Test.** `TestATextColumnIsNeverHalfRewritten`.

Passing all as written was rejected, since `12,5` beside a model's own word would be read as 12.
