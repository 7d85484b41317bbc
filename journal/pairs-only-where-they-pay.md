# Pairs only where they pay

A quorum of two needs two classes. So where one class has a share s of the fleet, only 1 − s² of the blocks can have a pair, and that saves at most a third as much of the runs.
Colluders lose nothing by that: their gamblers claim one class and their backers the other, so each of their blocks can be a pair.

Pairs were allowed wherever 3% of the blocks could have one. Now half must, which is a sixth of the runs, and holds up to a largest class of 70%. It is the leader's rule, so it needs no new version.

On classes of 95% and 5%, with `tidelab sim trust plotter --agents 4000 --shards 10000 --share 0.02 --seed 1001 --classes 95,5 --claim 0,1 --jobs 200`:

| | Won by two | By three | Real risk | Runs a shard under that attack | Without it |
|---|---|---|---|---|---|
| Before | 4 | 12 | 0.26% | 3.07 | 2.93 |
| After | 0 | 7 | 0.035% | 3.06 | 3.02 |

Third votes would find those wins by two after the seal. But a dispute costs the analyst a whole job, and a busy pool may never get to them.
Small pools and vouched machines keep their pairs, which do not rest on the odds of a draw.

**The risk on one class was understated.** The docs gave 0.02%, from the tactic `tail`. With `tail-wave`, which keeps three times as many gambles open, the colluders won 22 of 300 jobs, which is 0.07%.
Nothing limits the gambles on three votes, so the best tactic is the one that makes the most.
