# A cut frame passed as a shorter one

**Found by** a tester, a model, in reading release 0.6.0.

**How it showed.** Only in a test. If a connection ended between two fragments of a message, or just after a header, the reader got the first part with no error. A protobuf message that is cut between two fields still decodes, so a gateway or an agent could act on half of a frame.

**Cause.** The WebSocket library takes the connection's end for the message's.

**Fix.** Package `socket` stands between the two, and turns that end into another error. It also reports each 4 KiB of a message. Agents, gateways and coordinators had counted only whole frames as signs of life, so a batch of 1 MiB could never cross a link of under 100 KB/s.

**Test.** `TestAMessageThatIsCutAnywhereIsNoMessage` and `TestAMessageShowsProgressBeforeItEnds`.
