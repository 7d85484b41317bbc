# A pause that had ended held an extension

A tester, a model, found this. [A fix](cancelled-set-takes-more-jobs.md) caused it. A sweep's jobs were resumed one by one, so the set kept its pause unseen, and gave it to a later extension.

**Fix.** A set is paused only while that shows. That costs nothing.

**Tests.** `TestAPauseEndsOnceEachJobIsResumed` fails without the fix, and the tester's script passes.
