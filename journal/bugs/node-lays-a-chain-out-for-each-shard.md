# Node lays a chain out for each shard

**Found by** a model, in reading what a fix had left.

**How it shows.** If the steps of a chain have over a million input files together, as 24 steps over one folder of 50,000 do, the replayer for Node builds every step's tree of files again for each shard. That does not change its verdict. The time has not been measured.

**Cause.** A step that is laid out has an object for each file, so the replayer keeps only a million of them. Each shard goes through all steps in turn, and so finds none kept.

**Fix.** A folder's tree now holds nothing of any job, so the steps that have that folder share it. A step adds only its first inode and its way to read. A node is made when a shard resolves its name.

**Test.** `replayer/test/infolder.test.js` lays 24 such steps out three times, and counts one pass through the files. The earlier test counted 72.
