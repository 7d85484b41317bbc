# A coordinator with older keys dropped the revocations

**Found by** a model, in following a lead from reading the code.

**How it showed.** A token was revoked between the two steps of replacing the keys. The pool was then restored on a host that still had the old keys, and the token worked again.

**Cause.** The leader could not check the gateway's list, ignored it, and gave the gateway its own in its place.

**Fix.** A leader refuses a list under an unknown key, if it lacks the change that the list names. The gateway keeps the list, [does not follow that leader](refused-connection-lets-a-revoked-token-in.md), and says that it needs the newest keys. Nothing in such a list is believed, so a forger shuts out only itself.

**Cost.** If those keys are gone for good, the operator must delete that gateway's `revoked.v1`.

**Test.** `TestARestoreWithTheKeysFromBeforeAReplacementRevivesNoToken`, in `internal/node`.
