# A large stand-in fleet crashed

**Found by** a tester, a model, with `tidelab bench day` at 20,000 agents.

**How it showed.** Each of the fleet's processes reached Linux's limit of 65,530 memory mappings, and wasmtime panicked.

**Cause.** Nothing bounded the instances of kernels in one process. A stand-in whose turn was late ran anyway, and in an overloaded process all are late. So each of a thousand jobs could get an instance for each core, and keep it. A real agent runs each job in a process of its own, with 256 instances at most.

**Fix.** At most 256 runs are out of turn at once. A process that has over 2,048 instances closes each one as its run ends.

**Cost.** An overloaded fleet is slower. In [nine minutes of an overloaded day](leader-runs-out-of-descriptors.md) on 40,000 agents, no fleet process passed 7,600 mappings.

**Test.** `TestLateRunsTakeOnlySoManyInstances` and `TestAProcessWithManyMachinesKeepsNoMore`.
