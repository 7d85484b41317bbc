# An old chain has too many files

This bug is open. It is what [an earlier fix](sealed-chain-cannot-be-exported.md) left.

**Found by** a model, in making that fix.

**How it shows.** A chain of jobs that release 0.6.0 took cannot be exported if its distinct folders have over about 600,000 files together.

**Cause.** An export lists a folder once only if the steps agree on its name and on every file. Readers bound an archive's directory, which they hold in memory. New jobs of this kind are refused.

**A fix to try.** Share single files between folders that differ.

**Test.** `TestKnownBug_old_chain_has_too_many_files`, in `bundle`, is expected to fail.
