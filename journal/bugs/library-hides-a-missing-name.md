# A language's library hides a missing name

This is what [the fix for the empty name](workdir-opens-the-empty-name.md) leaves. Without the kit, `stat("")` and `opendir("")` find the current folder, from C and Python. From Go, `missing/../x` finds `x`. On Linux these fail.

**Cause.** The kernel's own library changes the path before the sandbox sees it. The call is then the very one that `stat(".")` or `x` makes.

**Why the sandbox cannot mend it.** We traced the kernels' calls. In C, `stat("")` and `stat(".")` each make one, `path_filestat_get(6, 1, ".")`. In Go, `missing/../x` and `x` each make one for `x`, and none for `missing`. So the sandbox must answer both of a pair alike, and Linux does not. Failing the first call would also fail every `chdir`. Admission cannot mend the library either, since a stripped kernel does not say which of its functions that is. The kit mends it for C, C++ and Rust when it links them.

**Test.** `TestKnownBug_library_hides_a_missing_name`.
