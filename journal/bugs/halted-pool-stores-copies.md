# A halted pool stored objects that it could not delete

**Found by** a model that read the code, as a lead. It was shown only in a test.

**How it showed.** A halted leader stored an object, and then had its command refused. It tries to trim a loose pack every 30 s, and so would add a copy each time.

**Cause.** Nothing looked at the halt before the put. A halted pool's floor does not rise, so no such copy dies.

**Fix.** The put is refused (`coordinator/store.go`). It costs nothing.

**Test.** `TestAHaltedPoolStoresNoObject`, which failed without the fix.
