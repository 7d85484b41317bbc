# `private=True` published the report

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it showed.** A script in Python attached a report with `?private=True`. That replaced the shared report, and colleagues could read it.

**Cause.** Each switch in a query was on only for the text `true`, and off for all else.

**Fix.** All switches take `True`, `TRUE` and `1` too, and their opposites, and refuse any other word. A report is also refused if its query has another name, or `private` with no value.

**Cost.** None.

**Test.** `TestAReportThatIsMeantToBePrivateIsNeverShared`, in `internal/api`.
