# The largest class confirms its own bug

Earlier work knew this ([the-referee](the-referee.md)). It stays open. A class with 90% of the machines, wrong on one shard, sealed 100 wrong jobs of 100. The honest machines of the other class were the ones marked.

That class now needs three votes, which helps only if some of it is sound. We weighed three further rules on paper, and built none.

| Rule | Why not |
|---|---|
| Every block needs a second class | A class with 5% would run every shard, so jobs take 20 times the ideal. And its dissent is then outvoted, as now. |
| A third class decides when two disagree | A class is only claimed. Colluders who claim a rare one would be drawn for every quarrel that they start, and win it. |
| Stop the job when a whole class dissents | A few liars who claim a class could stop any job, and so would each bug of a small class. |

**Why no vote can tell.** Take two classes that disagree on a shard. The votes are the same whether the large class or the small one has the bug, so any rule that seals is wrong in one of the two cases.
It takes knowledge from outside: a replay on another kind of machine, or `vouched = true` with vouched machines of another class.

`TestKnownBug_largest_class_confirms_its_bug` shows it.
