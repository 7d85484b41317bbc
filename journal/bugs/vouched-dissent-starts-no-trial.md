# A vouched machine's dissent started no trial

**Found by** a tester, a model. Release 0.6.0 has it too. wasmtime miscompiled, and the one vouched machine ran wazero. The job waited for ever, and `status` advised a ban of the only sound machine.

**Cause.** A trial needs a leading answer that two owners back. A lone vouched vote leads, however many volunteers agree on another answer.

**Fix** (`ledger/trial.go`). From version 6 of the rules, the volunteers' answer is then the one that is tried.

**Test.** The transcript `engine-vouched-dissent.txt`.
