# A slow bucket never gives kept files

**Found by** a tester, a model. Release 0.6.0 has it too.

**How it shows.** From a bucket that answers at a steady 4 Mbit/s, `outputs --files` got none of 64 files of 1 MiB, however often it was run.

**Cause.** A download showed life only once it had begun, and four requests that each read 4 MiB first took over 30 s to begin. The store also took such a read for a hung disk.

**Fix.** With a bucket, a download of kept files or inputs sends an interim answer every 20 s until it begins. A read of parts from a bucket has the longest patience, since it already ends if it stands still.

**Cost.** From a bucket that hangs, `outputs --files` fails later: after 225 s and not 121 s, in one run of each.

**Test.** `TestADownloadFromASlowBucketIsNeverSilentForLong` failed without the first part. Only the tester's script shows the second. It now gets all 64 files in 134 s, and the link carries each once.
