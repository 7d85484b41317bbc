# A contradicted vouched seal stands

This bug is open, and no fix has been tried. It is what [the fix of the sample's count](bug-contradicted-sample-reads-as-confirmed.md) leaves. A tester, a model, also saw it on release 0.6.0.

**How it shows.** An engine miscompiles a vouched job, and the sample on a second engine contradicts the seal. No vouched machine can run the interpreter, so the seal stands, and `doctor` is silent. While the vouched machine was only away, the tester's `status` also counted blocks as confirmed that were still being rechecked.

**Cause.** Volunteers alone may not dispute a vouched seal, so `carryOutFinding` dismisses the trial.

**Test.** `TestKnownBug_contradicted_vouched_seal_stands`, in `internal/pool`, is expected to fail.
