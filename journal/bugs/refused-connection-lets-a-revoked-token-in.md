# A refused connection let a revoked token in

**Found by** a tester, a model.

**How it showed.** A restored coordinator's port refused new connections while a gateway's link stayed up. A revoked token then worked for a moment.

**Cause.** `Directory.Show` took a refused connection for a leader that had stopped, and any refusal, such as a 503, for an answer. The gateway then followed that leader.

**Fix.** It tries again until the leader has answered, or the link ends. Only a 404 lets it go on, which comes from a release that has no witnesses. The gateway says which leader it waits for, and why.

**Cost.** A leader that steps down in that moment is not heard on its link for up to 10 s, unless it leads again. A leader whose audit log is damaged at the entry in question gives an empty answer, and is followed as before. Otherwise no operator could reach it to take a backup. The gateway keeps its list, and shows it again.

**Test.** `TestAWitnessFollowsNoLeaderThatRefusesToLookUnlessThatPredatesWitnesses`, in `internal/peer`.
