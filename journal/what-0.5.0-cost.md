# What the fixes of 0.5.0 cost

Release 0.5.0 only fixed bugs, and many fixes had a price. This table sets it against 0.4.0. The entries on [the bugs](bugs/) say why each price was paid.

| What | Cost |
|---|---|
| A fleet that is all or nearly all of one class | A job takes about 3 runs a shard, where it took 2.1. Two large owners among a few small ones then wait for those. On eight classes nothing changes. |
| A study that had chosen larger cells | It takes about 4 times as long on a million cells, and 7 times on four million. A terrain of 6 to 25 million cells needs shards of 1 to 4 GiB, or `hydraulics.subgrid`. |
| Muncie | It takes about 2.4 times the processor time in fast mode, and 2.6 times in full mode. Floods that have not settled are run on to check them, and three are solved on smaller cells. |
| A study with rain and a river | Each flood is also solved without the rain: 1.6 times the time for `flood init --basin`. |
| A flood with a series | It takes up to a quarter longer on that basin, and three times the steps while a steep wave runs. |
| A study with breaches | The same `precision` takes up to 15 times as many years on that basin, and 24 times on a small estuary. A year solves a flood for each reach that could fail in it, and the years run again if they pass the maps' range of depths. |
| A flood study's export of 0.4.0 | That release's code checks it, inside this one and in 3 GiB. One of 25 million cells took four times as long. A larger one may need 0.4.0 itself. |
| Kernels on wazero | They take up to 1.5 times as long. wasmtime is unchanged. |
| Shards with large outputs | Eight times their outputs count against `--memory`, so fewer run at once. A job that outputs a map of 2,000 × 2,000 values, with the default limit on memory, no longer runs under a cap of 512 MiB. Shards that only write such outputs take about 13% longer. |
| `submit` and `run` | They read their inputs once more, and `submit` again after an upload. |
| A gateway that is retired | `doctor` warns of it until it is revoked. |
| `audit` | It recomputes more than `--percent`, and most of a job whose many columns each have one rare event. |
| Two large kernels at once | Each may be compiled more than once. |
| Long shards | After three stops for other analysts, a job within its share keeps them. In a tiny pool, endless ones can then hold others up until their `timeout`. |
| A recheck | If liars sealed a shard that never ends, each try holds a slot for 16 times the job's `timeout`, and at least an hour. |
| A bucket | Each coordinator reads it about 17,000 times a day. None rejoins while it is down. If it denies all writes, the lead passes once to each. |
| A coordinator | It makes two more small writes for each sync of its log. A pool of one starts 0.5 s later. |
| The daily check of a coordinator's store | It reads the files themselves, and so dead values too. |
| A change of leader | A gateway makes one more request before it follows the new one. |
| An added keeper | Each of its requests waits for the leader's word that it is not revoked. |
| A pool that is started on copies which lack a change | It halts at once, until `tidepool pool new-epoch`. |
| A recheck | A block takes three runs, where it could take two. Among two owners it waits for a third. |
| Going down to one coordinator | The removal is refused until the one that stays has read all its data. |
| A download from an office's cache | While it takes over a minute, the gateway sends up to 5 s of it each minute, to compare. |
| A backup | It may have to be repeated if a coordinator restarts meanwhile. |
| Two coordinators whose states differ | Analysts are refused until a third settles it. |

The runs a shard are simulated. The times are from one run each, on a busy machine.
