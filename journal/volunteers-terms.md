# Keeping a volunteer's terms

Using the agent as a volunteer would showed that several promises held only on the machine where they were written.

## Priority

At nice 19 the agent took half of a core from a program in another session. Linux's scheduler groups by session, or by control group if that has the processor's controller, and a nice value counts only inside its group.

| Way | Outcome |
|---|---|
| `SCHED_IDLE` | Not tried: it too counts only inside the group. |
| Nice the session | 1% of the core. But in a terminal that session is the user's shell, and would stay niced after the agent had gone. |
| **Nice the session if the agent leads it, and otherwise give each child its own** | The same, and the terminal is left alone. A process that leads a job in a shell cannot leave its session, but its children can. |

A unit has the same fault one level up. `CPUWeight=1` alone would weigh it only against other system services, while their slice still got half against the users'. So the unit also moves to the top slice.
I had no running systemd on which to measure that, only `systemd-analyze verify`.

## Traffic

Six shards that each read 400 MiB through a cache of 200 MiB would download 2,400 MiB. My first thought was a better order of eviction. But keeping the same 187 MiB throughout still downloads 400 + 5 × 213 = 1,465 MiB,
and it grows with the shards just the same. No cache can mend this, so the machine leaves such a job to others once it has fetched its inputs twice. A dedicated machine does not, since its operator may have no larger one.

The cap is for a day, not a month. A month's cap that one job used up would lose the machine for weeks. It counts beneath TLS, so that it agrees with a router's meter but for the packets' headers.
The count is saved in whole MiB, or heartbeats would write to a resting laptop's disk every few seconds. The default is not written to the settings, since a release that does not know the key refuses the file, and an update can be undone.

Building the cap showed that a pause had never stopped a download. One whole input can be 4 GiB.

## Readings

| Reading | Was | Is |
|---|---|---|
| On battery | Any battery says "Discharging" | No charger is online, and a battery is not charging |
| Others' load | All but our own, so two agents chased each other off | All but that of low priority. Matching processes by name would miss other volunteer programs, and those of other accounts. |
| Addresses | Not read. Under `ulimit -v` the third shard failed, and its whole lease went back. | Slots are cut to fit. Retrying on failure would have left Go's own heap with no addresses. |
| Disk on offer | The cap, of which a sixteenth is for compiled code | What a job can really have, and no more than leaves 1 GiB free |
| A core's time | The clock's, for finished shards | The children's processor time |
| Half of the cores | Of the host | Of the container's quota |
| Time zone, proxy | At the start | At each use |

Still read once: the number of cores that `join` saves, the priority, and the host's name. A container's `memory.high` is not read, only its hard limit.

## What the agent does about each fault

| Event | What the agent does |
|---|---|
| The network or a gateway fails | Goes on with the work that it holds. Tries the gateways in turn within 300 ms, and then at random intervals that grow to 16 s. |
| A gateway goes silent | Leaves it after three heartbeats, 30 s by default, or after 3 s if it has a job and another gateway to try. |
| Its first gateway works again | Moves back, with its work, so that the fleet stays evenly spread. That takes up to 16 s, or as long as it has been away, but at most 10 minutes. |
| The machine sleeps, or its clock jumps | Carries on. Only a kernel's running time counts toward a time-out, and no wait depends on the date. |
| It is stopped, killed or loses power | Sends its finished answers after the restart. A damaged one is dropped, and the pool has that block run again. |
| It dies eight times on the same block | Tells the pool which shard it was running, and does not try again. |
| Memory or disk runs short, or a kernel needs more memory to compile than you offer | Gives the work back, and its status is `troubled`, with the cause. This is never taken for a wrong answer. |
| One of its files is deleted (spool, cache, lock or status), or its key is damaged, while it runs | Puts them back within 5 s. If it cannot write there, it rests and says why. |
| `settings.toml` is lost or broken | Rests, and says so in `status`, until you run `tidepool agent set` or mend the file. |
| A cached file rots | Fetches it again. Every file is checked against its hash before use. |
| It is too old for the pool | Takes no work, says so in `status`, and keeps asking. It still updates itself. |
| The disk was cloned | The copy that connects second is turned away, so the two never count as two voters. Run `tidepool leave` and `tidepool join` on it. |
| The pool's certificate is expired or foreign | Stays offline and names the cause. A renewed certificate needs nothing from you. |

## The losers' code

The old readings and priority are in 9ee8d5f, and all of the new ones came in a41182d. Only the priority was measured. The other ways are in no commit.

## The rules in detail

These are the details behind [the manual](../docs/volunteering.md#your-terms), as of release 0.8.0.

The agent gives back the shards that no longer fit its machine's free memory or disk. After resting for a low battery, it waits until that has charged to 35%. Once the day's traffic is used, it fetches no update, and leaves the results that it has not sent to other machines. It gives back a job whose inputs it would have to download more than twice in a day.

`join` refuses a folder that has a volunteer's file under a name that the agent uses. Behind a reverse proxy, it may have to ask whether the inviting pool knows this machine, to tell that pool from its own.
