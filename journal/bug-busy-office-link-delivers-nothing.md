# Busy office link delivers nothing

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** Many machines that share one slow link never deliver their large outputs.

**Cause.** `askForWindow` in `internal/coordinator/uploads.go` first asks for 128 KiB (`firstWindow`), which the agent sends as one frame (`nextValue` in `internal/agent/values.go`). Until all of it has come the holder counts as silent, so after 15 s `reviewHolder` in `holders.go` lets it go, and the agent deletes its file. `takePiece` then drops the piece. Only `continueUpload` shrinks a window, and it is never reached.

**Test.** `scenarios/known-bug-busy-office-link-delivers-nothing.py` is expected to fail.
