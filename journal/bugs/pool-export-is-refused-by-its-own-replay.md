# A pool's export is refused by its own replay

**Found by** a tester, a model, in attacking the fix that caused it. This bug is open.

**How it shows.** An input holds a ZIP record that seems to end its entry, with the right checksum, as the bytes `PK 07 08` and four zeros do at its start. Every reader refuses that job's export until it is repacked. Release 0.6.0's passed it.

**Cause.** Readers [now refuse such an entry](stream-unzip-shows-other-files.md), since a tool that reads a stream would show other files. Only `run -o` reads its inputs twice, and so can wrap one safely. A stored job must keep its export's bytes.

**Why the fix stays.** Such an input is made on purpose, the refusal says what to do, and the old bug could deceive a regulator.

**What was tried.** `tidepool export` looked at the file that it had saved, and wrapped such an input as `run -o` does. That file replayed. It was taken out again, since it changed a stored job's bytes, and made the command differ from the API.

**What was weighed.**

- A reader could refuse only a false end that a false entry follows. But a tool that reads a stream would still show the input cut short, so a forger could hide its last rows.
- A pool could read each input of a new job twice. Every export would pay for that, and stand still for minutes before a large input.
- A pool could wrap every input of a new job, unread. But readers hold a wrapped input in memory, and refuse over 4 GiB of them, so sound large exports would stop replaying.
- A note at the upload cannot be made from one chunk, since the checksum runs from the start of the file.

**Test.** `scenarios/known-bug-pool-export-is-refused-by-its-own-replay.py` is expected to fail.
