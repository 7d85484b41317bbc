# A coordinator on a new machine never found a leader that had moved

**Found by** a tester of the operator's tools, a model.

**How it showed.** c2 was moved, and led. Later c1 was set up on a new machine, with an empty folder and settings that had c2's old address. It heard c3, and never rejoined.

**Cause.** Neither c1 nor the leader had the other's address. c3's hellos carried the roster, but a member took that only from its own group, and an empty one has none.

**Fix.** An empty member also calls the addresses in the roster of any sound peer that it hears.

**Cost.** None.

**Test.** `TestAnEmptyMemberOnANewHostFindsALeaderThatItsSettingsMisplace`, in `internal/replica`.
