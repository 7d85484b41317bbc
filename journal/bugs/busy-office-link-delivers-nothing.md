# Busy office link delivers nothing

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Many machines that share one slow link never deliver their large outputs.

**Cause.** `askForWindow` in `internal/coordinator/uploads.go` first asks for 128 KiB (`firstWindow`), which the agent sends as one frame (`nextValue` in `internal/agent/values.go`). Until all of it has come the holder counts as silent, so after 15 s `reviewHolder` in `holders.go` lets it go, and the agent deletes its file. `takePiece` then drops the piece. Only `continueUpload` shrinks a window, and it is never reached.

**Fix.** The first window is 4 KiB, and a holder's silence counts from when its next window is due. One that is connected keeps its value for five minutes, as one that is away does. A second copy of a slow value [goes on only if it is much faster](../slow-links.md).

**Cost.** Each connection's first value takes about three more round trips.

**Test.** `TestMachinesThatShareASlowLinkSendEachFileAboutOnce` and `TestAFasterCopyOvertakesOneThatCrawls`.

**What failed.** With the smaller window, `TestAJobThatHasUsedItsRoomWaitsAndFillsNoDisk` passed its room by 53 KB. The leader could spend the same room many times between two looks at the disks. It now counts what it has stored since the last.
