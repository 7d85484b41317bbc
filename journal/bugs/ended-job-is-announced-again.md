# A job that had ended was announced to a gateway again

**Found by** a tester, who saw sound gateways log "cannot read a job's contract: upgrade this gateway". The cause was then read in the code.

**How it showed.** A job of large values was cancelled while an agent had several of them to send. Its gateway went on knowing the job, and listing its files, until the job was deleted or the leader changed. If it had been deleted already, the gateway logged that error.

**Cause.** The leader lets go of an ended job's values one by one. Letting go of one asks for the holder's next, and asking announces its job.

**Fix.** No value of an ended job is asked for.

**Cost.** None.

**Test.** `TestAJobThatEndsWhileItsValuesComeIsNotAnnouncedAgain`, which failed without the fix.
