# The replayer for Node refused a sound export

**Found by** the tester `replay`, a model, on 0.4.0 (5).

**How it showed.** A kernel that takes `ref.func` of an exported function was called no kernel.

**Cause.** The replayer dropped other exports, which were what declared that function.

**Fix.** It keeps every exported function, under a number.

**Cost.** None.

**Test.** `replayer/test/submitted.test.js`.
