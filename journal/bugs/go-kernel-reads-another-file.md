# A kernel in Go opened another file

A tester, a model, found this in 0.6.0. With `workdir`, `/inflow.csv` gave the input `flow.csv`, and `/outflow` replaced an output.

**Cause.** Go picks the longest preopened name that a path starts with, with no regard to slashes.

**Fix.** A job with `workdir` now has a contract of version 4, whose descriptors are named `in`, `out`, `/` and `.`. Go matches only `/`. Stored contracts keep the old names. Such a job has new hashes, and needs upgraded agents and gateways. A key or a sweep that was stored with version 3 still gives its stored job.

**Test.** `TestAKernelsPathsNameTheFilesThatLinuxsWould` compares random calls from Go and C with Linux. The vectors `workdir.zip`, which 0.6.0 wrote, and `workdir-revised.zip` hold both replayers to each version. `TestAJobOfVersion3KeepsItsSandbox` covers repeats and extensions.

Closing descriptors 3 and 4 was rejected, since kernels with no library use them by number, and both libraries stop looking at the first closed one. A version 4 contract needs no clause, so a later fix can have other jobs ask for it.
