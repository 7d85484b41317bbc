# A late first try undid a later change

Two testers found this, one on the clients and one with a record of requests. A gateway lagged or froze with the first try of `job share` in its socket. The command went on through another gateway and succeeded, and so did a later `job unshare`. Then the first try arrived, and shared the job again. Bans, pauses and quotas went the same way.

**Cause.** The client repeated every change, and nothing told the pool that two requests were one.

**Fix.** Each change has a random id in a header, which older leaders ignore. The leader hashes it with the account, path and body, and logs that key with the command. The ledger carries out only the first command with a key (`ledger/requests.go`). A request that is refused, or needs no command, is logged too, or its other copy could succeed later. Changes of the coordinators are no commands, so they look the key up first and log it afterwards (`api/once.go`).

A deadline in the request lost, since it needs the clocks to agree. So did a memory in the leader alone, which a fail-over empties.

Before version 4 of the rules nothing can remember a key. The client then repeats only what undoes no setting, such as a cancellation, and changes of the coordinators, which an upgrade needs. For the rest it says that the outcome is unknown.

**Cost.** A refused change takes one commit. Every coordinator keeps a record for each change of the last week, at least 10,000 and at most 250,000. A command's first repeat may take one more round trip. Clients of 0.4.0 send no id, and keep the bug.

**Test.** `TestALateCopyOfARequestUndoesNothingEvenUnderAnotherLeader` and `TestACopyOfARefusedRequestIsRefusedAndNoneShowsAVoidToken` in `internal/api`, and `TestASettingIsSentAgainWithItsID` in `client`.
