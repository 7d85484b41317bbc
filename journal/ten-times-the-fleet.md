# Ten times the fleet

## The problem

With 400,000 agents and 20 million shards, `full` should have a stretch of 2.3, and take 12 times the CPU time to simulate. Release 0.2.0 took 3.1, and 20 times.
We compared profiles of the two sizes while they ran. A job still has at most 4,096 pages, so each of its pages has 8,192 shards in place of 512.

## What grew faster than the job

| Found | Its share of the larger run | Mended by |
|---|---|---|
| Each lost gamble queued its own pass over all pages with later votes. There are ten times the gambles, and ten times the blocks. The passes fell behind, and then had to decode every finished page. | All of the leader's time at the end of the cold job, which had not ended after 2,800 CPU-seconds | A new pass takes the place of one that is not over (6ad7720). |
| First votes come in no order, and each moved a good part of its page's list, pointer by pointer while the collector ran. | 7 to 11%, against 2% | Blocks that would move many wait in a short list, and join together (d404b4e). It is now 1%. |
| The simulator's own store followed a pointer for each comparison. | up to a tenth | Keys have their first bytes beside them (ad4b0f7). |

We chose the short list over a tree of blocks because a dozen readers want a page as one slice, and jobs of up to 2 million shards never use it.
The shared pass goes to the back of its job's queue. At the front, a steady run of gambles would keep starting it again, and hold up the recounts of caught workers.
Two seeds of `field` on 40,000 agents gave the same first three jobs with and without it.

## What it gave

| `full`, seed 1 | Cold | Warm | From 99% to the end, warm | Messages | CPU-seconds | Memory |
|---|---|---|---|---|---|---|
| 40,000 agents, three runs | 2.67 | 2.13 | 7 s | 11.5 million | 223 to 230 | 3 GiB |
| 400,000 agents | 2.57 | 2.33 | 19 s | 109 million | 4,080 | 32 GiB |

Both targets are missed: 2.33, and 18 times. The machine was shared, at a load of 40 to 300, so the second figure is rough.

## Wrong guesses

- **That every step slows alike, as the state outgrows the caches.** That is most of it: in mid-job each vote took about 1.5 times as long. But the worst fault showed only in the last minutes of an hour's run, so profiles of its first half hour had missed it.
- **That moving the heap to huge pages costs nothing once it is done.** Asking again for each range took a tenth of both runs' CPU time, in the kernel. Asking for many ranges at once was not tried.

## What is left

- **A caught worker's recount** reads every block of each page that it voted in, and first decodes the page if it is finished. That too grows with the catches times the size of a page. It may be why the larger job's end takes 19 s.
- **Checkpoints** write a page whole, and took up to 14% of the larger run, against 2%.
