# An export gave up in a fail-over

Earlier work on the project found this, and a tester showed it in 6 exports of 6. An export that had run for six seconds gave up in a fail-over that `status` rode out.

**Cause.** Its patience was counted from its start, and a break renewed only 1.4 s of it.

**Fix.** It now lasts as long from its last byte as a new command's does from its start.

**Cost.** An export from a pool that is down refuses up to two seconds later, and still within five of its last byte.

**Test.** `TestALongExportRidesOutTheFailOverThatANewCommandWould` in `client`.
