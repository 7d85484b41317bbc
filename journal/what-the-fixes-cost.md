# What the fixes of 0.5.0 and 0.7.0 cost

Those two releases only fixed bugs, and many of the fixes have a price. This entry lists the prices as they were at each release. Later releases have lowered some.

## Release 0.7.0

- The fixes cost the main benchmark [about 8% more processor time](against-0.6.0.md). The last few were not timed.
- Once checks have waited for ten minutes, they take up to 40% of a busy fleet. A steady stream of jobs took 30% longer in simulation. If they have waited for a day, as they may have before the upgrade, a busy pool of small jobs runs at about half its speed until they are done. A group's checks get that share of its own machines' work. `pool idle-checks off` stops them.
- A job that colluders attack took 5.6 runs a shard in simulation. After a fault of an engine, idle machines run that kernel's sealed jobs once more.
- After a catch or a ban, a job that rests on archived jobs waits for a search of their archives before it is sealed. A liar whom only a vouched machine has overruled after the seal is not caught for that.
- An old screened job's values count against its analyst's quota until it is sealed or deleted. To seal it, the pool reads its votes back, and stands still for about 1.5 s for each million blocks.
- Failed jobs with kept shards stay in the coordinators' memory until they are stopped or deleted, so an analyst may have 3,000 of them. A deleted job's files can count against its analyst's quota for longer.
- A revocation or a ban waits up to 1.5 s for the gateways. A pool that is moved without its `members.toml` waits for hosts that were planned and never added, or that an earlier release removed, and says which file to delete.
- Each answer about a job takes one more round trip between coordinators, and up to a second if all followers lag.
- A store takes a sixteenth more room. If all coordinators stop within a second of a write to the bucket, that object stays there for 30 days.
- The ledger takes an eighth more room in a backup, and at least 288 KiB. A restore from data folders downloads the pool's bucket once.
- `pool remove-coordinator` is refused until those that stay have read their objects. In a large pool, repeat it later.
- A config file with no `coordinator_pin` now uses its `ca_pin` to hide its token from gateways, which costs two round trips. A client with neither pin takes up to 30 s longer to leave a gateway that freezes during an upload.
- Checking a table of two million rows takes three to four times as long as the 1.2 s that it did. The kit parses each source file twice.
- In contract 4, C's `fopen` fails for a folder that the model has entered or passed to `stat`. `opendir` works. `shard --compare` allows no tolerance in numbers that touch or have a decimal comma.
- A flood study in which a common flood does damage solves up to four more floods, and one in full mode runs its years again if a map lies under all its reference floods. With several reaches, each of the four costliest adds the time of 45 floods. Fast mode's errors of return periods are wider, so a `precision` may take more years. The errors take five floods on split cells for each scenario whose floods differ, or ten if levees can fail, and each is as dear as nine others. They also take five on a sub-grid's finest cells, and 14 for a wall that is topped. A fit with a light tail adds eight floods, and the time of 64 or more for each reach. A study of maps of levels takes up to 400 MB to check its terrain.
- A gateway ships values for eight sums or crates at a time, and an agent's first large value takes about three more round trips.
- A running job no longer borrows the room that other analysts' queued jobs have booked, so it slows sooner on a disk that is nearly all booked.
- A reader of only some of a set's jobs sees a lower progress, since the others count as not begun.
- A job that waits for room may run a few blocks again. One that reads a job's files waits while any of those are lost.
- After a long outage, `wait` takes up to 8 s more to go on. An agent now books the interpreter's stack, so one that lends under 1 GiB gives back a shard that recurses very deeply there.
- If you delete the last job that used an input, machines download it again for the next. An agent sends up to 1 MB a day more, to ask after its cached jobs.
- The program is about 5 MB larger, for the frozen code of method 4.
- [Confinement](bugs/replay-runs-kernels-unconfined.md) did not slow shards that mostly compute. Local jobs of empty shards, or of shards that only read or write, take two to four times as long. On a busy machine, chains of empty shards took 12 to 19 times as long, such as 5 s for 100 steps of four shards. `estimate` now counts the time that a shard's inputs take to reach its process, as they must on an agent. Opening an export reads it once more, and an audit may run one more subtree for each column of rare events.

## Release 0.5.0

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
