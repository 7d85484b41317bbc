# A late vote took a screened job's file

Fixed before any release had it.

**How it showed.** A reading of the code found it, and a test of the leader confirmed it. A job was screened with one wrong file. A slow machine's right answer came after that, and the liar was banned. The job then had no file for that shard, and nothing made one, so its readers could never end.

**Cause.** A screened job still counts votes, and an overturn dropped the old winner's files at once. But its outputs stay as they were until it is sealed, and its readers' contracts name those files.

**Fix.** A screened job only notes such blocks, and takes no more crates. Sealing drops their files. Holding the overturn itself back was rejected, since voters are judged by the winner. A listing now also does without a page's sum, which an overturn can drop.

**Test.** `TestAScreenedJobKeepsTheFilesOfItsOutputsUntilItIsSealed`.
