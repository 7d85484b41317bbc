# A test of the replayer for Node never ran

**Found by** a model, in reading the tests.

**Cause.** The Go test named each of Node's test files, and lacked `store.test.js`.

**Fix.** `TestVectors`, in `replayer`, runs every file but those that another test does. The file passes.
