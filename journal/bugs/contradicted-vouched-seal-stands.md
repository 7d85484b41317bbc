# A contradicted vouched seal stands

It is what [the fix of the sample's count](contradicted-sample-reads-as-confirmed.md) leaves. A tester, a model, also saw it on release 0.6.0.

**How it showed.** An engine miscompiles a vouched job, and the sample on a second engine contradicts the seal. No vouched machine can run the interpreter, so the seal stands, and `doctor` is silent. While the vouched machine was only away, the tester's `status` also counted blocks as confirmed that were still being rechecked.

**Cause.** Volunteers alone may not dispute a vouched seal, so `carryOutFinding` dismisses the trial.

**Fix.** A sealed job's trial is no longer dismissed for want of a vouched machine. The job stays in doubt, which `check-seal` shows, until the operator vouches for one. No shard in doubt counts as confirmed.

**Cost.** A job that rests on it waits too, and says that it needs a vouched machine.

**Test.** The transcript `engine-trial-awaits-a-vouched-machine.txt`.
