# Stream unzip shows other files

**Found by** a reviewer, a model, in reading [an earlier record](zip-shows-other-files.md).

**How it shows.** An input that holds ZIP records can make a tool that reads an export as a stream unpack other files than `replay` checked.

**Cause.** A stored entry's size follows its bytes, so such a tool must guess where the entry ends.

**Fix.** Both readers, and `flood verify`, make that guess too: an entry ends at the first mark that has the CRC-32 of all before it. They refuse the archive unless that is the true end. `run -o` wraps such an input in Deflate, which shows its own end. An ordinary ZIP file as an input has no such mark.

Sizes in the local headers of new exports would not have been enough, since a forger can repack an archive in the old way. A pool would also have had to read each input twice, while the download stood still.

**Cost.** Opening an export reads it once more, and `run -o` reads its inputs once more. A pool's job keeps its export's bytes. So if its input was made to mislead, the export passes only after `unzip` and `zip -0`, as the refusal says.

**Test.** `TestAnInputCannotEndItsOwnEntry` in `bundle` and `replayer`, and `FuzzEndFinder`.
