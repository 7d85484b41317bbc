# A restarted test node finds its port taken

**Found by** a run of CI on a busy machine.

**How it shows.** A test in `internal/node` stopped two nodes and started them again, and neither could listen.

**Cause.** Those tests run all their nodes in one process. A child that another test's node starts has a copy of every socket until it has loaded its program. Real nodes are separate processes.

**Fix.** The tests' helper tries again while another process has the port, for up to ten seconds. A listener that outlives its node still fails the test, as a second reader asked.

**Cost.** None.

**Test.** A gateway was restarted 25 times beside goroutines that started children. It failed in the same way within two seconds without the fix, and passed with it. That trial is not kept.
