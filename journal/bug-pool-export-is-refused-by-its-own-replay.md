# A pool's export is refused by its own replay

**Found by** a tester, a model, in attacking the fix that caused it. Part of this bug is open.

**How it shows.** An input holds a ZIP record that seems to end its entry, with the right checksum, as the bytes `PK 07 08` and four zeros do at its start. Every reader refuses that job's export until it is repacked. Release 0.6.0's passed it.

**Cause.** Readers [now refuse such an entry](bug-stream-unzip-shows-other-files.md), since a tool that reads a stream would show other files. Only `run -o` reads its inputs twice, and so can wrap one safely. A stored job must keep its export's bytes.

**Fix.** `tidepool export` looks at the file that it has saved, and wraps such an input as `run -o` does. That serves stored jobs too, and changes no other export.

**Cost.** `export` reads its file once more, from the local disk.

**What stays.** The web page and the API give the pool's own bytes, as earlier releases did. The refusal says how to repack them.

**What was weighed.** A reader could refuse only a false end that a false entry follows. But a tool that reads a stream would still show the input cut short, so a forger could hide its last rows. A pool could read each input twice, but its download would stand still for minutes on a large one. A note at the upload cannot be made from one chunk, since the checksum runs from the start of the file.

**Tests.** `TestAnInputCannotEndItsOwnEntry`, in `bundle`. `scenarios/known-bug-pool-export-is-refused-by-its-own-replay.py` needs the command's file to replay, and is expected to fail on the API's.
