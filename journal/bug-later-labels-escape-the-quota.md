# Later labels escape the quota

**Found by** a tester, a model, in trying the fix that left it. This bug is open.

**How it shows.** Labels that are added to studies with no job can pass their analyst's quota: 4 MB under one of 1 MiB. The limit of 1,000 such sets bounds it.

**Cause.** The quota is checked only when a set is opened.

**A fix to try.** Check it when a change makes an empty set larger.

**Test.** `scenarios/known-bug-later-labels-escape-the-quota.py` is expected to fail.
