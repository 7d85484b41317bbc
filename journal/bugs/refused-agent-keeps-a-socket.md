# Refused agent keeps a socket

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A stranger who stalls in the middle of a message keeps a socket at a gateway, outside its limits.

**Cause.** `drain` in `internal/gateway/outbox.go` relies on `CloseNow`, which closes nothing once the websocket's Close has begun.

**Fix.** Package `socket` keeps the connection that lies under a WebSocket, and closes that.

**Test.** `TestARefusedStrangerWhoStallsInAFrameLosesItsSocket`.
