# Caches that are not trusted

## The problem

Chunks spare an agent what it does not read. But when every shard reads all of 1 GB, an office of 8,000 machines still pulls
8 TB through one link. Offices already run HTTP caches, which we can neither trust with the data nor ask to run our code.

## What a cache sees

| Option | Verdict |
|---|---|
| Plain chunks at their hashes | The cache reads everything, and whoever learns a hash can fetch it. Not built. |
| A key that is the chunk's own hash, as in convergent encryption | Shares everything. But a cache can confirm a guess, such as a known table with one secret figure, and a hash is still a key. Not built. |
| A secret for each job, or each analyst | Sixty analysts with one terrain fill the cache sixty times. It hides nothing more, since any volunteer may be leased an open job. Not built. |
| **A secret for each audience: the whole fleet, or one group** | Chosen. Name and key are HMACs of the hash under it. |
| Agents that serve each other | Needs open ports on volunteers' machines. Not built. |

The cipher is AES in counter mode with no tag. The agent checks the plaintext against the contract anyway, a key never
serves two plaintexts, and a download can resume at any byte. Coordinators store plaintext, and gateways encrypt as they send,
so one stored chunk serves every audience.

A request needs no token, or a cache could not share its answer. The name is the permission, and a gateway honours it only while a running job has that file.

## Measured

200 real agents on 20 virtual machines, each machine capped at 500 Mbit/s for its ten, behind one nginx with the guide's lines.
The office was 50 ms and 1 Gbit/s from the gateway. Every shard read all of 1 GB of random bytes. This is one run.

| | The gateway sent | nginx sent | From submitted to sealed |
|---|---|---|---|
| First job, 400 shards | 1,000.7 MB | 200.0 GB | 215 s |
| Second job, 100 shards, with 1% overwritten | 10.7 MB | not read | 12 s, with its upload |

Agents took in 5.0 MB/s each, of the 6.25 that their links allowed. Both hashes equalled those of `tidepool run`.
We feared that `proxy_cache_lock`, which wakes its waiters only twice a second, would hold agents that move in step to a few chunks a second.
It did not come to that. We did not find out whether it explains the missing fifth.

## What failed

The first nginx lines, which were never committed, did not work at all: Debian's nginx offers its upstream no TLS 1.3 unless told to, and gateways speak nothing else. The job still sealed, since
every agent fell back to the gateway, and only the test's count of bytes showed it. So that test reads the lines out of the guide, and counts.

## The scheme as built, and a trial

| Who | Gets |
|---|---|
| An agent | the files of a running job for which it has been given work |
| Anyone with a file's cache name | its ciphertext, while a running job has that file |
| An analyst | what is in the exports of their own and shared jobs. A chunk counts as uploaded only for the analyst who sent its bytes, so a hash neither fetches another's data nor shows that the pool has it. |

A file's name and key are HMAC-SHA-256 of its hash, under a secret that an agent gets with its work, and the cipher is AES-256 in
counter mode. All jobs that are open to the whole fleet have one secret, and each group has its own. So a cache keeps one
copy of a chunk for all jobs that the same machines may see. Restoring a pool from a backup changes every secret.

In a trial on 22 virtual machines, 200 agents with 50 Mbit/s each sat behind one nginx, 50 ms and 1 Gbit/s from their gateway. Every shard read
all of a 1 GB input. The gateway sent 1.001 GB, the cache sent 200 GB, and the job was sealed in 215 s.
