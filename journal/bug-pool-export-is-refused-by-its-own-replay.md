# A pool's export is refused by its own replay

**Found by** a tester, a model, in attacking the fix that caused it. This bug is open.

**How it shows.** An input holds a ZIP record that seems to end its entry, with the right checksum, as the bytes `PK 07 08` and four zeros do at its start. Every reader refuses that job's export until it is repacked. Release 0.6.0's passed it.

**Cause.** Readers [now refuse such an entry](bug-stream-unzip-shows-other-files.md), since a tool that reads a stream would show other files. Only `run -o` reads its inputs twice, and so can wrap one safely. A stored job must keep its export's bytes.

**Why the fix stays.** Such an input is made on purpose, the refusal says what to do, and the old bug could deceive a regulator.

**A fix to try.** Note at the upload that a file holds such a record, and wrap it in new jobs' exports.

**Test.** `scenarios/known-bug-pool-export-is-refused-by-its-own-replay.py` is expected to fail.
