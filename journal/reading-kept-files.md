# Reading the files that another job kept

A study should solve its floods once and price them many times. So one job keeps a file from each shard, and a later
job reads them as a folder. There may be two million files and many gigabytes. None should pass through the analyst's
machine, a shard should pay only for those that it opens, and a regulator must still need only one export.

The commits are 024e8938 (the output), f369254f (reading and exports) and 184eb870 (the pool). They replaced no earlier design.

## What a value holds

| Option | A root of 2,000,000 files | Why not |
|---|---|---|
| Each file's hash, as a `concat` | 80 MB | It is past a `concat`'s limit, and every keeper, reader and `wait` would hold it. |
| An index, as an uploaded folder has | about 125 MB | It is past the limits of 64 MiB and 262,144 entries, and each agent would fetch all of it. |
| **One digest, joined by the fixed tree** | 36 bytes | Chosen |

The first two lost on that arithmetic, and were not built. With a digest, a vote, a page and a seal need no change.
The price is that a value cannot list its files, so the stores keep each file's digest beside its bytes.

## How a machine proves one file

A *listing* has the digests of some neighbouring files, and the subtrees beside them up to the root. We tried three sizes by
changing the constant `ListingFiles`. The job had 20,000 shards that each read their own one of 200,000 tiny files. It ran on three
coordinators, a gateway and three real agents, all on three cores of a busy machine. Each row is one run.

| Files in a listing | Its bytes | Time | The leader's processor time | The gateway's |
|---|---|---|---|---|
| 1 | 0.8 KB | 45.9 s | 19.4 s | 18.7 s |
| **64** | 3.0 KB | 18.7 s | 7.6 s | 7.4 s |
| 1,024 | 41 KB | 19.0 s | 8.1 s | 7.7 s |

A proof for each file doubles the requests. Beyond 64 nothing is gained, and a shard that reads at random would fetch more.

On the same pool, with a source of 2,000,000 files:

- A reader of ten shards sealed in 0.23 and 0.21 s, against 0.18 and 0.16 s with a source of ten files. An agent fetched a listing of 3,160 bytes in place of 400.
  The leader starts from the source's kept subtrees, so it reads the digests of only the 512 files around a listing.
- The reader of 20,000 shards took 23.3 s, and 6.3 s with no input. So each file costs the leader about 0.4 ms. Its export had 76 MiB, and replayed in 1.7 s, or in 27.5 s on Node.
- In another run the leader was killed in mid-job, and files in a gateway's and an agent's caches were damaged. The job sealed with the hash of a local run.

Two limits remain. Files reach the gateways through the leader, as all inputs do. And nothing is read ahead, so each listing, [parcel](#small-files-come-in-parcels)
and file of over 4 KiB takes a round trip.

A cache that counts only bytes would hold millions of tiny files. So the agent's also bounds their number, and the gateway keeps those of up to 64 KiB in memory.

## Small files come in parcels

On separate hosts, 64 agents solved 2,000,000 floods in under 5 minutes, and then took a quarter of an hour to price them. Each shard read 20 files of
about 300 bytes. Every file was a request to a gateway and another to the leader, which spent 2.3 cores on them while the agents idled. A quarter of that
went to searching the job's crates under the lock, and the rest mostly to opening files and to HTTP. All of it was a cost of each request, and none of the bytes.

| Option | Why, or why not |
|---|---|
| An index of the crates | Not built. It would save only that quarter. |
| The gateway fetches a crate | Not built. A crate has 16 MiB of whichever blocks came together, and agents would still wait for each file. |
| The files come with their listing | Not built. It saves one request in two, but a shard that reads at random would always pay for 64 files. |
| **A *parcel*: the files of one listing that take up to 4 KiB, end to end** | Chosen. The listing places and proves each file, so a parcel needs no format, and is cached, encrypted and dropped like any other part. |

An agent counts a request as 32 KiB, and asks for a parcel once its requests for that listing's files have cost as much as the parcel would. So tiny files come together
at once, and files of 4 KiB after seven single ones. Neither constant was tuned. If a parcel fails, as with a gateway or leader of 0.7.0, the job's files come singly for 30 s.

The table is of pricing 20,000 such floods in 1,000 shards, with four agents, a gateway and three coordinators on four cores of a very busy machine. The two programs took turns,
and every run had the same hash. The first pair includes compiling the kernel.

| | Time | The leader's processor time | The gateway's |
|---|---|---|---|
| Each file by itself | 65.8, 65.7, 78.4 s | 18.3, 17.9, 23.7 s | 20.7, 19.6, 24.4 s |
| Parcels | 23.5, 12.1, 24.3 s | 4.9, 3.0, 7.0 s | 2.5, 1.7, 3.7 s |

With the leader killed halfway it took 15.1 s. Files of 200 KB take the same path as before. The reader of `tidelab bench files --agents 100 --shards 1500 --faster 6`
took 15.1, 15.0 and 16.1 s before, and 16.8, 15.1 and 16.1 s after.

The leader's work still grows with the files, by two requests for each 64 and each gateway that wants them. It also still searches every crate for each request.

## What an export carries

It could carry only the source's kept subtrees, at 160 KB. But a replay would then run 512 shards of the source to prove one file, and
so would `shard`, an audit and each part of a split replay. It carries every file's digest instead, at 40 bytes each, and a file is made again when a shard opens it.
Records, `--part` and `--merge` then needed no change.

Our first plan made a file when its bytes were read. That is too late: an empty file is never read, so a pool could have claimed that a flood was dry.
The vector `emptied-kept-file` holds that forgery.

A replay runs the source's shard on another goroutine, since the reader's is inside an engine and has used some of that thread's stack.

## Access and groups

A job with no group that read a group's result showed it to any volunteer. One rule in the ledger now covers results and files: a reader runs in its source's group.
It inherits the group if it names none, so that existing job files go on working, and is refused if it names another. A buried job keeps its group for this.
One that earlier rules buried has lost it, so its readers are not held to it.

We could have refused to delete a source while it has a reader. Then one analyst's job could forbid another's command. The source is deleted for everyone instead,
and the ledger holds its files until the last reader goes.

A screened job gives up its result while it is sealed, since its files may change. Its readers wait meanwhile.
