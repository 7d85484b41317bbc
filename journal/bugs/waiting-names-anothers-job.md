# A shared job named a source that was not shared

Fixed before any release had it.

**How it showed.** An analyst with whom only a reader was shared saw its source's id, in what the reader waited for and in why it had failed.

**Cause.** Those texts are written for the job's own analyst. Only failures were rewritten for others, and only in one wording.

**Fix.** Both texts are rewritten, in both wordings.

**Test.** `TestAReaderWaitsWhileItsSourceIsSealedAndFailsIfThatIsCancelled`.
