# Slow readers blocked large outputs

**Found by** a reviewer, a model, in reading [an earlier record](slow-exports-block-everyone.md).

**How it showed.** Slow downloads of large outputs made other analysts' reads of over 16 MiB wait.

**Cause.** A read kept its share of the leader's memory until its download ended.

**Fix** (`internal/api/spool.go`). After five seconds, the rest of such a download is made at once into a nameless file in the data folder. It gives its memory back, and is sent from there. To cut slow readers off would have refused ordinary work, since a browser cannot resume.

**Cost.** Those files may take a quarter of the disk's room that no job has booked, up to 16 GiB. Beyond that, or if the disk fails, a download goes on from memory as before.

**Test.** `TestASlowReaderGivesBackItsMemoryLongBeforeItHasAll`, in `internal/api`. It also fills the disk, and hangs up.
