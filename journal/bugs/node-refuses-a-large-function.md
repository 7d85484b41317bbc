# The replayer for Node refused a kernel that was too large for Node

**Found by** a tester of the engines, a model.

**How it showed.** A sound export with 260,000 SIMD operations in one function made it exit with 1: "it is no kernel that can be admitted".

**Cause.** Its check for NaN after each operation took the function past V8's limit of 7.6 MB, and it took any failure to validate for a refusal.

**Fix.** Admission has accepted the kernel by then, so such a failure is Node's. The replayer exits with 2, and gives V8's reason.

**Cost.** None. It still cannot pass such an export; `tidepool replay` can.

**Test.** `replayer/test/submitted.test.js`, which fails without the fix.

The same mistake remained for `kernel.wasm`, as a later tester saw in the code. That is compiled only once it has been shown to be what admission makes, so a failure is now no verdict either. The test is "an admitted kernel that Node cannot compile is not refused".
