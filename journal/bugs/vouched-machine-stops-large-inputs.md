# Vouching for a machine stopped jobs with large inputs

**Found by** a tester who recorded clients' requests, also in 0.4.0.

**How it showed.** Of three honest owners, one was vouched for. A job with 32 MiB of inputs stood at half for good, with no reason given. With twelve owners who were all vouched for, it accepted nothing.

**Cause.** Such a job draws its confirmers from its crew. A vouched machine may run any job, so it passed for a member already, and was never put on the crew's roster.

**Fix.** It is recruited by its rank, like any other.

**Cost.** None.

**Test.** `TestAVouchedMachineConfirmsAJobOfLargeInputs`, which failed without the fix.
