# How one node, client, ban or lost file held up a pool

Each of these was found on 0.3.0 with default settings. They are small, so they share an entry.

## No room for a second store

A follower came back to a disk with 450 MiB free, and needed a snapshot of over a GB. A full disk makes writes wait, so it waited for ever,
while a goroutine of its own went on telling the leader that it lived. The leader's view of its store kept every old file.

| Option | Verdict |
|---|---|
| Fail the snapshot's writes when the disk is full | Pebble answers a failed write of its manifest with `Fatalf`, which may not return. The store could then be neither closed nor deleted. |
| Announce the snapshot's size first | The size is not known until the store has been read, and the files' size says little after a large deletion. |
| Delete the old store, and keep the id | The member would have forgotten entries that it acknowledged. |
| **Look at the disk before each MiB, and on failure give the disk up** | Chosen. The way back is that of [a damaged disk](empty-and-old-disks.md), which deletes nothing until a majority has admitted the new id. |

The guard must count what Pebble holds in memory. A fixed margin for that would be 400 MB. It counts the bytes since its own last flush, and flushes only when twice those no longer fit.

Two things besides pinned files: the sender waited on the peer's pulse alone, and the daily scrub held a replaced store until it had read it all.
One writer, `wait.Impatient`, now bounds both snapshots and downloads. A deadline for each write would let a reader crawl for days, so it is a deadline for each MiB.

A follower cannot learn from Raft that it is behind, since a heartbeat carries no commit index past its own log. So the leader's hello says what it has applied.

After the same job, the leader's disk held 528 MiB, and the follower had caught up by itself. A member whose disk has no byte left, not even its ballast, still waits for an operator: giving up a disk takes a write.

## Eight reads of one result

Eight reads of 8 million values took the leader to 5 to 8 GiB. `encoding/json` made each answer's whole text, and copied it to check it.
With the text streamed, and at most 256 MiB of one analyst's encoded outputs in memory, the peak was 1.5 GiB. I did not time the two changes apart.
Sharing one decoded value among readers would help only when all read the same job.

## Deleted and lost files

A file that no job used aged for an hour, so that a job on its way would find it. A deletion now frees the job's own files at once.
I took a submission that loses this race to be told which files are missing. It was not: the outside check failed 7 of 99 while others deleted jobs with the same kernel.
So the pool now looks again when a file goes in mid-submission, and a deletion spares a file that somebody has uploaded and not yet used. The price is a second upload for whoever deletes first and submits afterwards.

After a loss, the earlier job went on listing its lost packs. Rebuilding each pack from the new upload needs no new rule, but fails for a pack that also held chunks of another version of the file.
Moving earlier jobs to the packs of any new job with the same inputs is unsafe: a new leader that has yet to notice a loss would move them to the lost copy, and drop the good one.
So the submission names the packs that the leader knows to be lost, and only jobs that list one are moved.

Both faults also met the leader's memory of admitted kernels, which outlived the kernel. It is now checked at each use.

## Two power cuts

[An agent named its shard](blaming-a-crash.md) after dying on it twice. But kernels run in child processes, whose deaths are reported by another way, so the agent's own death seldom says anything of the shard.
Never naming it would let a shard that does bring machines down do so for ever. The machine's boot id tells a power cut from a crash, but not a kill from either. So only the count changed, to eight.
A deadly shard gets there in minutes. A first restart no longer makes the lease run alone.

## A ban, and the office's cache

`/cached/` answers anyone who knows a name, and the names came from a secret that never changed. Asking for a token there would end the use of ordinary caches.
So the secret now depends on the log index of the last ban among the machines that could know it. That needs no new record, and every leader gets the same.

The trap was in the gateway, which pushed a new secret to every session that had the job. That included the banned one, in the frame that refused it, or on a gateway that had missed the ban.
A session now gets the new secret only with a lease or a welcome. Until then, its misses in the cache go to the gateway.

## A bucket's old folders

The leader went on counting the last epoch's objects until it had listed the new folder, so the metric that allowed a deletion was zero when it mattered most. It now forgets them with the epoch.
The advice was wrong too: after a drill, the older folder is the live pool's. A mark that each pool renews in its folder would call a stopped pool's folder unused. So `doctor` names the folder, and nothing guesses.

## A machine that joined after the backup

It had deleted its invitation, as it should: that admits other machines too. It now keeps the proof, which admits only its own key.
It shows that only after a refusal. Sent with every hello, the proof of a used-up invitation to a group would get a machine refused that the restored pool still knows.

## The losers' code

The faults are all in 9ee8d5f, and each section's change has a commit of its own: 15d7458, e9412ae, 972db9f, a9d7756, e34eade, 7edf165 and 4f933cf, in order. The deletion that failed others' submissions is in 972db9f, until d71c7cb. The options that lost are in no commit.
