# Small pools and small jobs

## The problem

We drew 3,000 pools of 3 to 20 owners, each with a job of 1 to 200 shards and one or two owners who were wrong alike
(`tidelab sim trust small-pool`). 112 jobs were sealed wrong, and 78 never ended.

The wrong ones needed no cunning. Trust rests on a liar being caught on some other block first, and a small job has none. The stuck
ones were arithmetic: a quorum of three plus one for the dissenter is four owners.

## Wrong jobs

A job of up to 500 shards now has no chances at a quorum of two. It costs half as many runs again, on jobs that take a few
shard times whatever their quorum. The same holds for a job that would leave most of its slots idle.

## Stuck jobs

| Option | Verdict |
|---|---|
| Cap the quorum at a majority of the enrolled owners | Owners who left years ago would count for ever. |
| Put the number of connected owners in each vote | Two liars could vote and disconnect, which lowers the number that they are counted against. An owner who leaves after the last vote changes nothing. |
| Let the dissenter run the block again | A committed vote is final, and a broken machine repeats itself. |
| **The leader closes a block's vote when nobody is left to ask** | Chosen. It costs one more log entry, and only in pools that are this small. |

The hard case is two liars and one honest owner online, in a pool of five. It looks exactly like a pool of three with one liar. So two backers
may close a vote only if at most four owners have been seen in the last ten minutes. A pool that has shrunk waits that long once.

A `strict` job is never closed on two votes. It can therefore still wait in a pool of three, and says so. We chose that over a
seal that would not mean what it says.

## What we got wrong

Two dissenters who were drawn together do not confirm each other, and neither could be drawn again, since only the leading
answer's early votes were. With three owners the one liar could then lead for ever. Any vote that came too early may now be repeated.

Our first trial replaced a liar who left with a new owner who lied, and so found a "wrong seal" by three liars. Liars now stay in that trial.

## The losers' code

Commit 3b59861 has the rules that sealed wrong and stuck. Commit 69420a3 has the trial that replaced its liars. The table's other three options were never committed.

## The rules in detail

These are the details behind [the manual](../docs/trust.md#small-pools), as of release 0.8.0.

If no answer can win among three or four owners, they run the block again, up to three times. Each may then take back its own vote, which counts until it does.

Only a machine's own key can say that it has left, and it counts again if it connects.

A shard that times out or crashes fails its job only when five owners have tried it, a fast one among them, or all have in a smaller pool. If some have voted and the block needs the others, those try again after growing pauses. After three tries it may be closed without them, and after five the job fails. The job [can then be resumed](../docs/jobs.md#states).
