# `flood jobs` hid a study's report

A tester, which was a model, found it, also in 0.6.0. After `flood run` and then `flood jobs`, a shared study had no report and no years.

**Cause.** `flood jobs` began another run of the study's set, and that has neither.

**Fix.** It reads the floods of the last run, and begins another only if that lacks one. The study has then changed, so its report is out of date.

**Test.** `TestStudyOnAPool`.
