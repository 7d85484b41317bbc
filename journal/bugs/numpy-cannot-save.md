# numpy could not load or save an array

**Found by** a tester, a model, with the build that the manual of 0.7.0 gave.

**How it showed.** `np.load`, `np.save`, `tofile` and `fromfile` failed with error 58.

**Cause.** numpy makes a C stream from a copy of the file's descriptor, so that it can close the stream. WASI has no call that copies one.

**Fix.** The kit's build gives numpy a stream that borrows the descriptor, and leaves it open. A copy shares its place in the file too, so nothing else changes.

**Cost.** Users must build their interpreter again.

**Test.** `TestNumpyAgreesWithDebians`, in `kit`, with the flag `-numpy`.
