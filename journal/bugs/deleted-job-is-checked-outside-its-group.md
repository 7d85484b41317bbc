# A deleted job was checked outside its study's group

**Found by** a tester, a model. A study was kept to a group, and one of its sources was deleted. A machine outside the group then downloaded that job's input.

**Cause.** A deleted job is a member of no set, so `OutsideItsGroup` was false, and its checks began again.

**Fix.** That function asks the set that the job was in. A job that is outside its group when it is deleted also gives up its checks, since its set may go first.

**Cost.** None: idle machines had stopped checking it.

**Test.** `TestADeletedJobIsNotCheckedOutsideItsStudysGroup`.
