# An empty name opened the current folder

A tester, a model, found this in 0.6.0. After a `chdir`, `fopen("")` succeeded in a kernel that was built without the kit.

**Cause.** C's library sends the current folder's path in its place, and the sandbox refused that only for `/`.

**Fix.** In [version 4](go-kernel-reads-another-file.md), C's library and Go's use different descriptors. From C's, opening a folder as a file fails if that may be the current one. A `chdir` shows only as a `stat`, so that is any folder whose status was asked for. The cost is that `fopen` fails for such a folder by its real name too. `opendir` works.

**Test.** `TestAKernelsPathsNameTheFilesThatLinuxsWould`.

[Other calls with an empty name](library-hides-a-missing-name.md) still differ.
