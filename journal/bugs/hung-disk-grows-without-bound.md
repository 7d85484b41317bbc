# A follower with a hung disk grew without bound

**Found** by reading the code, as a lead in the list of known bugs.

**How it showed.** `strace` held a real follower's writes while 8 MiB inputs were uploaded. It grew from 59 to 280 MiB in 75 s, and `doctor` named no trouble with its storage. With only its syncs held it did not grow in that time.

**Cause.** A disk heeds no deadline. Each sender gave up and sent the next object, and each of those kept its bytes and a thread. The log was bounded already.

**Fix.** While a write or a read of an object is overdue by twice its patience, the coordinator refuses more of that kind, and reports that its disk hangs. The same run then stayed at 144 MiB.

**Cost.** A timer for each access.

**Test.** `TestAHungDiskGathersNoWritesWithoutEnd`, in `internal/objects`.
