# Admission crashed on a function that never returns

**Found by** a model, in running a compiler's test programs as kernels. Release 0.7.0 has it too.

**How it showed.** `tidepool` crashed on a sound kernel whose `main` divided two doubles and ended in `exit(0)`.

**Cause.** The search for NaNs that can be seen gives a block that never ends some stand-in results. It forgot to do so for the function as a whole, and then took its result from an empty stack.

**Fix.** The function gets them too. Only modules that crashed are affected, so no admitted kernel changes.

**Test.** `TestAFunctionWithAResultMayNeverReturn`, in `sandbox`, crashed without it.
