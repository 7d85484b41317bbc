# A scenario's culvert in a study of flood maps caused a panic

**Found by** a tester of flood studies.

**How it showed.** `flood check` ended with "index out of range", or said falsely that the culvert's ends lie in one cell.

**Cause.** The keys that need the solver were refused there, but `culvert` was not among them.

**Fix.** It is refused like those. The same tester saw `flood export` advise a flag that only `export` has, so the message now gives the whole command.

**Cost.** None.

**Test.** A case of `TestRefusalsOfMaps` failed without the fix. The tester's script passes.
