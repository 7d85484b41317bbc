# `check-seal` took a study's export for a broken one

**Found by** a tester, a model, as a lead that it had no time to try. The test below then showed it.

**How it showed.** It said only that `seal.txt` is missing, which reads as if the export were damaged.

**Cause.** It reads one job's export, and a study's holds several.

**Fix.** It says what the file is and what to do, and so does `replay`.

**Test.** `TestFloodVerifyAcceptsOnlyThePoolsKeys`.
