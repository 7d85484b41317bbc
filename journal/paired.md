# Paired assurance

**The problem.** A real consortium's machines are nearly all of one class. Every block then takes three runs, and a good record saves nothing. Most jobs are daily work that nobody will seal.

`paired` takes any two trusted owners, with no risk budget. It took 2.04 runs a shard on 1,000 warm machines of one class, with one in 500 sharing a bug.
In jobs of only 5,000 shards the fault searches weigh more: 2.09 with that bug, and 2.27 with machines that turn wrong in mid-job.
On a real pool of 300 stand-in machines in classes of 95% and 5%, 15,000 shards took 2.000 runs each and 12.0 s, against 3.000 and 17.1 s at `standard`. Sealing them took 7.1 s more.

**It is a quorum, and not a short cut as screening is.** A screened block with one vote is never judged. If pairs were not, nobody would earn trust or be caught, and no fault search would start.
So the count is the ordinary one, with its limits on a pair taken off. The block is *accepted* only if it also has a standard quorum, so that `accepted` shows a later seal's progress.

## Sealing later

A pair had no budget, so colluders may have gambled on it freely. It must count as the first two of three votes. Three things could make that weaker than three votes at `standard`:

| Hole | Rule |
|---|---|
| After the request the job has a budget, which would let old pairs pass. | A first vote from before the request has none. |
| A colluder who was drawn as a spare keeps its ticket, and gives the third vote. | A third vote confirms only if it was drawn after the request. |
| The second voter is chosen among many candidates, and then the third among many more. | Six and two. That gives colluders 12 chances of f², where two voters among six give them 15. |

With `tidelab sim trust plotter --agents 4000 --shards 10000 --share 0.02 --seed 1001 --tactics tail-wave --jobs 300`, they won 22 jobs at `standard`, and 16 with `--policy paired --seal-later`.
The two took 3.19 and 3.14 runs a shard. Unsealed, they won 66 of 100, which is about 10% at their real share.

## Keeping it sealable

The votes of screened jobs take memory, so only the newest are kept. An older one could not be sealed.

| Option | Why not |
|---|---|
| Keep all votes | Memory would grow with every day's work. |
| Archive them, as for sealed jobs | An archive has no values, and a third vote may overturn a block. |
| Answer `seal` with a new job | Scripts, sweeps and the jobs that rest on it all know the old id. |
| **Run the same job again** | It costs three runs a shard in place of one, and only for an old job. |

Its progress must not fall, so the record keeps what it had shown. One trap: a coordinator that has been restarted no longer lists the job's old votes under their workers, and one that has not still does.
A later catch would then cost them different parts of a command's budget, and they would part. So the command that starts a job again drops those entries.

The same now holds for `screening`, and neither kind counts against an analyst's open jobs once it has ended.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#which-level-to-choose), as of release 0.8.0.

When a screened job is sealed, each block that rests on a pair gets one more vote, from a machine that is drawn after the request.

At `screening`, one block in 16, chosen in secret, needs a quorum. At `paired`, every wrong answer that is outvoted is dealt with as at `standard`, but there is no [risk budget](../docs/trust.md#the-risk-budget).
