# A leader whose bucket key could only read never gave way

**Found by** a tester of the operator's tools, a model.

**How it showed.** The bucket denied one coordinator's writes. Once that one led, every `submit` failed, though two sound coordinators were up.

**Cause.** [The probe that makes a leader give way](wrong-bucket-key-passes-doctor.md) only read.

**Fix** (`objects/probe.go`). Once the bucket has denied a write, with status 401 or 403, that coordinator's probe also writes an empty file, until it may. Meanwhile it counts as cut off, so it hands over within half a minute, and is not handed the lead back. Other failures of writes do not count: a bucket that is slow or full would be so for the next leader, and each change breaks off transfers.

**Cost.** A bucket that denies all writes for long passes the lead once to each coordinator. Such a key still shows only once its coordinator has tried to write.

**Test.** `TestALeaderThatMayNotWriteFailsUntilItMay`, in `internal/objects`, and `scenarios/leader-that-cannot-write-bucket-stays.py`.

[One rule for all failing work](../judging-a-leader.md) has since replaced the probe that writes. The test is now `TestALeaderThatMayNotWriteFailsUntilItMay`.
