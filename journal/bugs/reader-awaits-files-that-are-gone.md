# A reader waited for files that were gone for good

Fixed before any release had it.

**How it showed.** Random commands left a mender running for ever: it was to read a source that had been cancelled while it was sealed. Stopping a failed reader could do the same. So could deleting a source whose sealing had run out of time.

**Cause.** Only the readers that were unfinished at that moment were told of a source's end. And a deleted source with its work kept counted as one that might yet have a result.

**Fix.** Every job that starts to run looks at its sources, as only one that was being sealed did before. A deleted source with no result fails its readers.

**Test.** `TestNoReaderWaitsForFilesThatCannotComeBack`, and seed 7 of `TestEveryReaderEndsAndItsSourcesKeepTheirFiles`.
