# After a rollback, a repeated ban hit another machine

**Found by** a tester of the operator's tools, a model, on this release's code. It is a case that [the first fix](ban-after-restore-hits-another.md) left.

**How it showed.** All coordinators were started on earlier copies of their folders. Machines that the copies lacked came back by themselves, and got the lost ids in another order. The operator's receipt then halted the pool, and the repeat of `worker ban 1` hit an honest machine.

**Cause.** New machines were numbered by their keys only after a restore or a new epoch, which came too late here.

**Fix.** Coordinators know when they go on from copies. Their leader logs that before any machine can join, and from then on new ids come from keys.
Numbering all machines anew at a halt was weighed. It would void the ids of those that both histories have.

**Cost.** A pool whose folders were only moved gives out ids of ten digits too. Whole hosts that go back in time [cannot be seen](rollback-undoes-revocation.md), and there an id can still come twice.

**Test.** `TestAPoolThatGoesOnFromCopiesGivesOutNoIDAgain`.
