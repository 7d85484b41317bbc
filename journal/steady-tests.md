# Tests that failed by chance

## The problem

A run of `.ci/run` took 850 s on 32 cores, and failed in three tests that usually pass. It ran its checks one after another, so
the machine was overloaded while all packages were tested at once, and nearly idle for the rest.

## How the causes were found

Single tests were drawn at random, the cheap ones more often, with and without the race detector, on 2, 8 or 32 cores of a busy machine.
About 12,000 such runs showed four causes, and three whole runs of `.ci/run` showed two more. Reading found the last two.

| Symptom | Cause | Whose fault |
|---|---|---|
| A restarted gateway never found its pool | It followed a new leader before it had stored the address | Product |
| A cut-off request came back as an empty success | The leader's reply to the gateway's hanging up was passed on | Product |
| A new leader panicked | It read the clock before it started the dispatcher, so time went back | Product |
| A block of 8 shards had run for 7 s | The slot with the answer got the lock before another had counted its time | Product |
| A liar was never judged | Its only lie answered a hunt's probe, which is no vote | Test |
| A costly kernel's job never ended | An agent kept a failure to compile after it was given more memory. The agents also starved, at the lowest priority | Both |
| A browser test failed once, and its output was lost | Probably a late success that hid a later failure. It never failed again, but a held answer shows the fault | Product |
| None seen | Other servers got a port by listening and closing, so anyone could take it first | Test |

We explained the costly kernel wrongly twice. First we blamed the dispatcher's rests, which were indeed too long. Then we blamed starvation, since beside
three busy loops on each core the test made no step. But in both failures only one agent had run out of memory before the offer rose, and the log then fell silent.
That agent abstained with its old failure, and the other two could not end the job. In passing runs all three abstained, so the job failed for the wrong reason,
and the test did not look. It now does, and the old agent fails it every time.

## How the checks share the machine

| Option | Outcome |
|---|---|
| One check after another (`05d44a7`) | 850 s on an idle machine. Simulations compete with tests that depend on the clock. |
| Everything at once | Not tried. A client gives up after 3.6 s of silence, so more load means more failures. |
| Computing checks at nice 19 | Not tried. Volunteers' agents have that priority too, and would share with them. |
| Computing checks in the idle class, and real pools a few packages at a time | Chosen. 600 to 870 s on a machine whose load from other work was 200 to 400. |

A run needs about 100 minutes of processor time, so 32 cores cannot do it in much under 200 s.

## A second search

Whole packages, and the scenarios, were later run in a loop on crowded cores.

| Symptom | Cause | Whose fault |
|---|---|---|
| A pool that had just grown was lost with its founder | [Gateways heard of new coordinators late](bugs/gateway-misses-new-coordinators.md) | Product |
| A drain got no answer | [Nobody asked again](bugs/drain-gets-no-answer.md) | Product |
| The pools of the volunteers' tests fell silent | An agent inside the test's process lowered its priority, and every later pool inherited that | Test |
| An agent needed minutes for seconds of work, or did not start | It ran at the lowest priority, in a test of something else | Test |
| A node seemed to outlive `up` | It had been killed a minute before, and its process id was in use again | Test |
| A scenario's pool did not start | Scenarios and `up` claimed ports in two ways, so both could take one. This cause was only inferred | Test |
| A page did not open | The scenario gave `tidepool web` a fixed two seconds to listen | Test |
| A job could not be paused | Its long shard had ended last, so it was sealed | Test |
| Drains never gave the lead to one coordinator | The two others passed it between them | Test |

## The order of the checks

Once every test ran afresh, and over a hundred were added, a run came near 25 minutes. These changes shorten it.

| Change | Why |
|---|---|
| The slowest packages start first | Go starts packages in the order of their names, so the machine stood idle while the last ones ran. |
| The Windows build, the build without cgo and the operator's guide run beside the main tests, on a quarter of the cores | They keep few cores busy, but their agents starve on shared ones. |
| The known bugs come last, on two cores each | Some overload a pool on purpose. |
| The two known bugs that only compute take idle time on any core | On two cores, one of them took 206 s of that stage's 213. |

## A machine that starts with nothing

A run took 23 minutes with warm caches, and 32 on a new machine. Three times, on new machines, a client in the API's long tests gave up as the pools began.

We ran seven of the largest packages on 5 cores, with as many tests for each core as `.ci/run` gave them. From 6 to 19 threads waited for each core. No test failed, so the clients' failure is still not reproduced.
But the run showed a load that a reused clone does not have. The tests of upgrades build five releases and a program with planted bugs, and keep them in `bin/test`. In a new clone those six builds ran among the pools, each with a compiler for every core. That is our best guess at the cause.

| Change | What was measured, on 5 cores unless it says otherwise |
|---|---|
| Those six programs are built before any pool starts | Among the pools, each build took about 3 minutes, and the tests that needed it waited. |
| A package of long tests runs 17 at once on 32 cores, in place of 24 | Nothing. It cuts the crowd by about a third. |
| The sandbox's long tests run on the cores of the other builds | They run one after another. Among the pools they took 762 s for 279 s of processor time, and ended last. |
| The four registries are asked at once, and Go builds meanwhile | One after another, the installs took about 90 s on 32 cores. |
| The two longest scenarios have a quarter of the cores, beside the known bugs and then the other scenarios | Together they take 900 s of processor time. We first gave them four cores, where they took 280 and 194 s. We had guessed that their agents ran at the lowest priority, but they do not. No other scenario that we timed took over 160 s. |
| The checks that only compute may go on beside the known bugs | Nothing. It gains only if they end last. |

The quick tests still run twice, since the long run includes them. They take 384 s of processor time, or about 15 s of the whole machine, which does not pay for a list of tests to leave out.

Wine's server outlived `.ci/wine`. `wineserver -k` ends it before the tests, but not after them, and we did not find out why. The script now ends the processes that have its prefix.
