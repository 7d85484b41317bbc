# Colluders won three times as often on a busy leader

A second reader, a model, found this. With [the budget of votes](../one-budget-of-votes.md#it-helps-colluders-on-a-leader-that-is-short-of-votes), colluders who are 12% of a simulated fleet spoilt 196 jobs of 300, where they had spoilt about 62.

**Cause.** No draw had become kinder to them. These colluders gamble in a wave, and stop once a friend backs one lie. Under the budget their machines stand idle, so a backer starts at once, and the wave ends at half its size: 13 gambles a job, for 27.
In a full wave, nearly every winner also backs a gamble that is lost, and is caught there. So the low count had been their own mistake. With the tactic `tail`, which keeps fewer gambles open, they won 36 of 50 before the budget too.

The real fault is that the pool learnt nothing from a lie that a second owner had confirmed. Such a lie shows that a liar's friends are being drawn in this job, and so that another lie may have won.

**Fix** (`ledger/alarm.go`). From version 6 of the rules, a job in which a confirmed lie is outvoted needs four votes on every block, even on those that were settled before. Pools and groups of up to eight owners are left out, since each block would wait for all who are left.

| Option | Why, or why not |
|---|---|
| Take the budget out | It mends nothing against `tail`, and an overloaded pool would collapse again. |
| No pairs while the budget is spent | Pairs were only 12 of 36 wins, and none of those that stayed undisputed. |
| No choice among candidates for a contested block | Over half of the won blocks never had an honest vote. |
| Idle checks of blocks that rest on three votes | It would find wrong seals, and prevent none. |
| **Four votes on every block, once a confirmed lie is outvoted** | It reaches the lies that have won already, and one liar cannot set it off. |

Only the last was built. The cause and the rule come from the work in 9a120605, whose `journal/alarms.md` has counts for ten tactics.

With the command in the budget's entry, on 300 jobs from the fresh seed 4100000:

| | Wrong jobs | Still undisputed | Runs a shard |
|---|---|---|---|
| Before the budget, on other seeds | about 62 | about 37 | 4.5 |
| 0.6.0, on other seeds | 196 | 81 | 3.5 |
| With this fix | 42 | 33 | 5.6 |
| With [one more run after the seal](colluders-win.md) too, from the fresh seed 6700000 | 46 | 5 | 5.5 |
| After the last change to the dispatcher, from the fresh seed 7900000 | 59 | 15 | 5.3 |

In the last count, the checks of two jobs outlasted the simulator's limit, and ended about a minute later. One was then disputed. In the other, the colluders had both compilers blamed.

**Cost.** A job that is attacked so takes 5.6 runs a shard. Machines that are wrong alike can set the rule off too, and their job then takes just over four.

**What it leaves.** It is no bound. Colluders who gamble one at a time mostly win or lose before it applies, so the stated odds take no credit for it. That is [colluders-win](colluders-win.md). In 2 of the 300 jobs they still had a sound engine blamed, in the first two counts.

**Tests.** `TestAWaveOfGamblesWinsNoMoreOnALeaderThatIsShortOfVotes` and the transcript `alarm.txt` fail without the fix. `TestTwoLiarsGetNoFourthVoteAskedOfAFewOffices` has the small pool.
