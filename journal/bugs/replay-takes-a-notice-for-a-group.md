# `replay --pool` took a notice for a group

**Found by** a model, in reading an unreleased fix.

**How it showed.** A job that has the data of two groups shows "(no machine: …)" as its group. A job that was submitted with that text, as by `replay --pool`, was accepted and waited for ever.

**Cause.** The API took any text for a group's name.

**Fix.** It refuses that text wherever it is given a group, and says why. That covers scripts too.

**Test.** `TestAReaderOfStudiesThatHaveMovedIntoTwoGroupsIsRefused`, in `internal/api`.
