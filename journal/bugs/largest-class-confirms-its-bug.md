# The largest class confirms its own bug

Earlier work knew this ([the-referee](../the-referee.md)). The usual cause, a miscompile, is now found by [a second engine](../second-engine.md). What stays open is a bug that shows on every engine of the class, as one of its processor would, and a miscompile that misses the sample. A class with 90% of the machines, wrong on one shard, sealed 100 wrong jobs of 100. The honest machines of the other class were the ones marked. Under the last rules it sealed 40 of 40.

That class now needs three votes, which helps only if some of it is sound. We then built the rule that a large class may not confirm itself either, in two strengths, and ran each in the fleet simulator.

| A class may confirm itself | above half, as now | above two thirds | only if it is alone |
|---|---|---|---|
| A class with 60% is wrong on one shard, in 12 jobs | 12 wrong | 1 wrong, 11 never end | 12 never end |
| One with 90% is, beside one class or two | 12 wrong | 12 wrong | 12 never end |
| One with 10% is | 12 right | 12 right | 12 never end |
| Stretch where the largest has 65% | 2.4 | 4.5 | 4.5 |
| Stretch where it has 95%; 99% | 2.9; 3.1 | 2.9; 3.1 | 23; 69 |
| Colluders' wins in 100 jobs, if they claim the class of 5% | 4 | 4 | 25 |

The full rule trades this wrong answer for another: colluders who claim a rare class are drawn for every block. It also lets a bug of any small class stop a job, and one odd laptop set the pace. The half rule does nothing above two thirds, and ends no job that it saves. We undid both.

Two more were weighed on paper.

| Rule | Why not |
|---|---|
| A third class decides when two disagree | A class is only claimed. Colluders who claim a rare one would be drawn for every quarrel that they start, and win it. |
| Stop the job when a whole class dissents | A few liars who claim a class could stop any job, and so would each bug of a small class. |

For 0.7.0 we tried a check after the seal: each block on three votes was run once more, outside the largest class. With `class-bug --agents 100 --shards 600 --share 0.9 --bad-shards 1`, all 20 wrong jobs still stood.
The large class outvoted each dissent, and 84 honest machines were caught, where 31 had been. We undid it. A dissent that only marks the seal until a replay was not built.

**What no vote can tell.** Take two classes that disagree on a shard. The votes are the same whether the large class or the small one has the bug, so any rule that seals is wrong in one of the two cases.
On a fleet of one class there is not even a dissent. It takes knowledge from outside: a replay on another kind of machine, or `vouched = true` with vouched machines of another class.

So votes alone can mend nothing on one class. On a mixed fleet the argument rules out only that every job ends rightly. A rule can still refuse to seal, and the full rule above sealed none of those wrong jobs.
There the bug stays open because that attempt caused other bugs, among them six times the colluders' wins.

`TestKnownBug_largest_class_confirms_its_bug` shows it.
