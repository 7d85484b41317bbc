# Two slow exports held up everyone's outputs

The tester of the clients and a review of the code both found this. While two analysts exported jobs with tiny `concat` outputs, a third got no answer to `wait`.

**Cause.** A read booked the largest size that its contract allows, which is at least 64 MiB for a `concat`. An export kept that booking while it sent its inputs.

**Fix.** A job that has ended books by what it stores, so small outputs never wait. An export whose inputs are the larger part gives its room back, and takes it again when it comes to the outputs. A running job still books the largest size, and slow readers of outputs that really are large still make other large reads wait.

**Cost.** Such an export may pause before its outputs, if the room is then full.

**Test.** `TestStalledExportsHoldUpNobodysOutputs` in `internal/api`.

**Again.** A second tester of the clients, a model, had seven slow exports of large outputs hang another analyst's `wait` on 2 MB, since reads entered strictly in turn. Outputs of up to 16 MiB now have 64 MiB of their own while the room is full. To let any read that fits pass would not help when none does. It costs up to about 200 MiB more memory, and larger reads still wait. `TestLargeReadsTakeTurnsAndOneAnalystCannotTakeAll` checks it.
