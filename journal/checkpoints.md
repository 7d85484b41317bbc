# Saving a shard that knows nothing of it

## The problem

A restart lost the whole shard, so one that outlasts a volunteer's working day never ended. An existing model cannot be asked to save itself, and SWMM's own hot start is not exact.
A kernel's memory, files, clock and random position are all the host's. Only its calls are not: they are on the engine's stack, as machine words.

## How to get at the calls

| Option | Why, or why not |
|---|---|
| Copy the thread's stack | Not built. It holds addresses of one process, and wazero's is inside Go's heap. |
| Rewrite at admission | Not built. It would change every contract, and short shards would pay. |
| Binaryen's asyncify | Not built. It is a large library in C++, tests a flag around each run of code, and saves into the kernel's own memory. |
| **Our own rewrite on the agent, whose slow paths hang off the polls that both engines already have** | Chosen. A run that is not paused gains one test after each call. |

The poll that starts an unwinding also leads the rewinding, since the host keeps asking until the kernel has arrived. Frames go to the host through globals, so the kernel's memory and its count of depth are untouched.

## Making it cheap

Timing the two forms in turn on a busy machine gave ratios from 0.65 to 1.6. Running both at once on one core, and taking each thread's time, repeated to about 3%. Smaller differences below mean nothing.
Each figure is resumable ÷ plain. Only the chosen form is in a commit.

| On wasmtime | C, calls | Go, calls | Flood |
|---|---|---|---|
| The first form | 1.10 | 1.07 to 1.10 | |
| Without hints for branches | 1.11 | 1.12 | |
| With no rewinding at all, as in a second copy of each function | 1.09 | 1.10 | |
| And with polls that trap, which cannot work | 1.02 | 1.06 | |
| A loop's constants are restored once, outside it (kept) | 1.10 | 1.11 | 1.05 |
| And an `if` keeps the order of its arms (kept) | 1.10 | 1.07 | 1.01 |
| And locals are restored beside each site, not at the loop's head (lost) | 1.12 | 1.08 | 1.07 |
| Instead, all rare code is marked as cold (kept) | 1.16 | 1.05 | 1.04 |
| And rewinding makes its own calls, and adds no polls before returns (kept) | 1.06 to 1.09 | 1.05 | 0.99 to 1.04 |

We had guessed that the test after each call was the cost. Leaving it out gained 0 to 3%. Most of the rest is that a poll which can return splits a block, where one that traps does not.
Cranelift also applies a hint only to the branch's own target, which the machine code showed: the rewinding lay in the middle of each prologue.

On wazero the rewinding is the cost: 1.29 for both C kernels, and 1.03 and 0.94 without it. Restoring constants once brought that to 1.14 and 1.21, and restoring beside each site made the solver 1.52.
A second copy of each function, used only for rewinding, would remove it. That was not built. It adds half again to compiling, and a solver whose loop is in `main` would stay in the slow copy after its first save.
An empty call before each loop, and a chain of branches in place of the table, gained nothing there and were not kept.
To pause only in outer loops was not built either, since a Monte Carlo kernel is often one loop.

So the aim of 5% is met for the flood kernel, and [missed](../docs/performance.md#checkpoints) for some others. A short shard runs the same code as before: `BenchmarkFirstShard` took 45 to 48 ms, against 43 to 48.

## Which shards

A plain run cannot be turned into a resumable one, and no contract says how long a shard takes.

| Option | Cost |
|---|---|
| Always resumable | Every short job compiles twice as long. |
| Let the first long shard go on plain | Nothing, unless it is stopped. Then it can lose a working day. |
| **Start it again after 10 s** | 10 s for each slot, which is 17% of a first shard of a minute. |

Only the last was built, since its worst case is small. Two things make it rare. The pool tells agents once it has a hint or one answer, so whoever confirms a block starts in the right form. And an agent remembers the kernel for a day.

The first save comes after 2 s, and later ones ever further apart, so a machine that is killed often still gets on. A save clears the lease's count of deaths, or eight kills would blame the shard.
A finished shard's result is kept too, or a block of several long shards could never end. The time in a checkpoint counts towards the time-out, or an endless shard would outlive every restart.

## Trust

The pool has no new request. An agent that stops keeps the lease's ticket, and shows it as after any lost connection. So it can hold only what it was drawn for, and no draw depends on who has a checkpoint.
Each piece of a checkpoint has an HMAC under the key that guards compiled code, chained from the contract, shard and engine. A check on a second engine thus never starts from the first one's state.
The key also covers the build, so an update drops checkpoints. To keep them would freeze the rewrite.

All agents share this rewrite, on both engines, so a fault in it could be confirmed. A replay never uses it, and would show that.

## Tests

`pauseByCount` makes a module pause at every second poll, which no timer could. It runs on the generated modules that test admission, and under the fuzzer. Kernels in C, Go and Python are stopped by timer in the confined child.

The test of the saved files and descriptors makes random calls on two systems, of which one is saved and restored again and again. A second test only counts fields, and cannot tell whether a new one is saved. The first missed version 4's `mayBeCurrent` until it drew the contract's version too, and asked for folders' status.

## On real agents

These are single runs of `tidelab bench restarts` on three cores of a busy machine. The ratio is the time to the seal ÷ the least that the uptime allows, and the aim was 1.3. The unbroken shard is timed afterwards, so a drift of the machine's speed moves the ratio either way.

| Agents | On, off | Kills | Code | Result |
|---|---|---|---|---|
| 3 | 20 s, 5 s | 12 of 32 | first | Sealed in 268 s, a ratio of 1.13 |
| 4 | 15 s, 10 s | three in four | first | The first checkpoint came after 86 s. After 240 s the best run had 47 s of its 75. We stopped it. |
| 4 | 15 s, 10 s | three in four | final | The first checkpoint came within 30 s. The best run then gained about 11 s in each life of 15, which would miss the aim. We stopped it. |
| 3 | 20 s, 5 s | all 31 | final | Sealed in 265 s, a ratio of 1.03 |
| 4 | 15 s, 10 s | 29 of 42 | with a quicker start | Sealed in 259 s, a ratio of 0.96 |

The second row showed what we had missed. An agent learnt that a shard is long only from ten unbroken seconds, and one that was drawn late in its life never had them. So a job's first shard now leaves a note after 2 s, and a start that finds one takes the resumable form at once. We also weighed having the leader call any job long that has had no answer for 10 s. That would make small jobs on a busy pool compile twice, so it was not built.

The final code also saves after a fifth more of the time since the start, where the first waited for half more, and at least 5 s. A kill thus loses at most a sixth of a life, and not a third. That change was not timed by itself.

The third row had two causes. An agent took up to 3.4 s to start on the busy machine, and two thirds of that went on testing engines that its shard did not use. It now resumes first and tests them meanwhile, so the shard's process starts after about 0.3 s. The other cause was our reading: a checkpoint counts processor time, and the crowded cores gave a shard only 70% of its life. An unbroken shard is slowed too, so those 11 s did not by themselves show a miss. The last row has no twin without the quicker start.

A compile is not saved. On one crowded core, the resumable form of Python took over 20 s, and agents that were restarted every 12 s never finished it.

The pool draws another machine for a shard whose first is off, and takes the first one's lease back when it returns. So with spare machines, several run the same long shard side by side. That costs their time.

## The time-out

Its default was an hour, which failed any sound shard of several. A limit that follows the job's typical shard would still fail its rare long one, and a new job has no typical shard. So the default is a day. An endless shard now holds a slot of up to five owners for that long, unless its analyst sets less.

## A deleted job

A checkpoint holds a shard's whole memory, and so its inputs. An agent asks the pool whether the jobs in its cache were deleted. But the cache knows one job for each kernel, so a later job of the same kernel hid the one with checkpoints. Jobs with checkpoints are now asked about by themselves, and the resumable code goes with the plain. A banned agent can ask nothing, and kept them all. So it now drops every job when it hears of its ban.

## Kernels that cannot be saved

There are no checkpoints for a kernel that changes its tables of functions, keeps references to functions in variables, or drops data segments. Compilers do none of those unasked.
