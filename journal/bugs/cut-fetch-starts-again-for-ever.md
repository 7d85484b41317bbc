# A cut fetch started again for ever

**Found by** a tester, a model.

**How it showed.** A link broke each connection after 5 MB, so a gateway never got a kept file of 8 MiB.

**Cause.** Each try began at the file's start.

**Fix.** A fetch that has brought anything goes on from where it broke.

**Cost.** The leader reads a kept file again for each connection.

**Test.** `TestAFetchGoesOnWhereItBrokeOrStoodStill`, in `internal/gateway`.
