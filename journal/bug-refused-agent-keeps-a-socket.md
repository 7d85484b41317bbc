# Refused agent keeps a socket

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A stranger who stalls in the middle of a message keeps a socket at a gateway, outside its limits.

**Cause.** `drain` in `internal/gateway/outbox.go` relies on `CloseNow`, which closes nothing once the websocket's Close has begun.

**Test.** `scenarios/known-bug-refused-agent-keeps-a-socket.py` is expected to fail.
