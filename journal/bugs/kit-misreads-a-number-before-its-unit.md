# C++ misread a number before its unit

A tester, a model, found this in 0.6.0. `in >> number >> unit` read `3.0ft` as 0.

**Cause.** libc++ gathers every letter that a hexadecimal number may have, and then rejects the whole. Linux's library stops at the letter.

**Fix.** The kit fails the shard there, and says to put a space before the unit. By then the stream has lost the letter, so the native answer would need a library of our own.

**Test.** `TestCPlusPlus`.

**Since 0.8.0** the kit has [Linux's library](../porting-kit.md), which reads the number. `TestCPlusPlusAgreesWithGNUs` checks that.
