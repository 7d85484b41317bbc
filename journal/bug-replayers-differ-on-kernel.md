# The two replayers gave different verdicts

Open. The half about ZIP files is fixed, and the half about kernels is not.

**Found by** the project's own earlier work, and shown by a tester, a model, on 0.4.0.

**The archive.** Go's reader guessed past bytes before the first entry, and Node's refused them. Both now require that offsets count from the file's start, and that the directory adjoins the end records.
A lead also proved true: both ignored a field for a Unicode path, under which other tools unpack an entry. That and its like are in [bug-zip-shows-other-files.md](bug-zip-shows-other-files.md).
It costs nothing, and `TestAnArchiveThatToolsWouldReadOtherwiseIsRefused` and `replayer/test/submitted.test.js` show it.

**The kernel.** If the submitted kernel is swapped for another that gives the same outputs on every shard, Tidepool refuses the export and Node accepts it. No false result passes, since Node runs both kernels on every shard.
One verdict needs admission, byte for byte, in the specification and in JavaScript: over 2,000 lines of Go, with an analysis of NaNs and the straightening of Go's loops. That was not attempted.
Letting Tidepool accept such a kernel would weaken its check, and a frozen vector. Comparing only data or imports in Node would catch some swaps, and leave the difference.
`TestKnownBug_replayers_differ_on_kernel` shows it.
