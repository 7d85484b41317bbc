# `unzip` showed other files than `replay` checked

**Found by** a tester, a model, on 0.4.0, from a lead. Its script was lost, so I made the archives again.

**How it showed.** Fields for Unicode paths made `unzip` swap two parts of an export that `replay` accepted. That field was already refused in the directory when I began. Five more archives still passed both replayers:

| Trick | Who unpacked other files |
|---|---|
| A local header with a larger size | `unzip`, with status 0, and `jar` reading a stream |
| A folder whose name has a zero byte | `unzip` and Python, with status 0 |
| A second directory, behind a ZIP64 locator in a comment | Python, with status 0 |
| An entry that the directory does not list | `jar` reading a stream |
| A local header with another name | the same |

A flood study's export had none of these checks, so its `report.html` could be swapped for whoever unpacked it.

**Cause.** ZIP says most things twice. The readers believed the directory, and never looked at the other half.

**Fix.** Both halves must agree, and no other entry may fit between two. `internal/ziplayout` checks that for both kinds of export, and `replayer/layout.js` for Node. The rules are in the specification.

A tool that reads a stream must guess where a stored entry ends, so an input that itself holds ZIP records can still mislead it. No reader can refuse that, since such inputs are sound.

**Cost.** Three small reads for each entry. What `zip` in five modes, `jar` and Python packed again passes both readers. So did an export of 4.5 GB with 66,000 files.

**Test.** `TestAnArchiveHasOnlyOneReading` in `bundle` and `replayer`, `TestAStudysArchiveHasOnlyOneReading`, and `TestBothReadersTakeWhatZipPacks`.
