# Journal

One entry for each design decision: the problem, the options with their numbers, what failed, and why one won.
An entry records what was known when it was written. [The docs](../README.md#docs) have today's behaviour and figures.

"The starting design" is the plan from before any of this code. Its figures came from throw-away trials, and entries say when they quote one.
[first-working.md](first-working.md) records the first pool that ran, against which speed work is measured.

| Area | Entry | Question |
|---|---|---|
| The answer | [fixed-tree-and-blocks](fixed-tree-and-blocks.md) | How can a sum of floats not depend on who ran what? |
| | [value-encoding](value-encoding.md) | How does a value get exactly one small encoding? |
| | [nan-rewrite](nan-rewrite.md) | What do canonical NaNs have to cost? |
| | [admission-on-the-server](admission-on-the-server.md) | Who may be trusted to rewrite a kernel? |
| The sandbox | [engine](engine.md) | Which engines, and how is a kernel stopped? |
| | [instance-reset](instance-reset.md) | How does each shard get a fresh state in microseconds? |
| | [reading-the-engines](reading-the-engines.md) | What did reading wazero and wasmtime turn up? |
| | [go-dispatch-loops](go-dispatch-loops.md) | Why were Go kernels slow? |
| Replay | [export-archive](export-archive.md) | What file will still open in years? |
| | [audit-sampling](audit-sampling.md) | What can 1% of a replay show? |
| | [second-replayer](second-replayer.md) | Is the specification enough for a stranger? |
| Trust | [trust-and-risk](trust-and-risk.md) | How much safety does each run buy? |
| | [the-draw](the-draw.md) | Who confirms a vote, and how do plotters game that? |
| | [hunts](hunts.md) | How are machines that share a bug found? |
| | [blaming-a-crash](blaming-a-crash.md) | Did the shard kill the agent, or did the volunteer? |
| | [authentication](authentication.md) | How does each role prove itself? |
| Scheduling | [cuts-logged-by-the-first-vote](cuts-logged-by-the-first-vote.md) | How do votes compare, if blocks are cut on the fly? |
| | [block-sizing](block-sizing.md) | How large is a block? |
| | [the-tail](the-tail.md) | How does a job end without idling the fleet? |
| | [tickets](tickets.md) | How do leases outlast a leader, unlogged? |
| | [fair-share](fair-share.md) | Whose job gets the next free slot? |
| Coordinators | [raft-library](raft-library.md) | Which Raft, and how is it driven? |
| | [storage-engines](storage-engines.md) | What holds the log, and what the store? |
| | [reading-the-storage-libraries](reading-the-storage-libraries.md) | Do Raft, Pebble and Linux do what we believed? |
| | [values-through-the-log](values-through-the-log.md) | How do large values reach a majority of disks? |
| | [throughput](throughput.md) | What limits durable votes a second? |
| | [overload](overload.md) | Why did a command time out on a pool that kept working? |
| | [sealing-at-scale](sealing-at-scale.md) | Why did a job with all its votes wait 30 s? |
| | [empty-and-old-disks](empty-and-old-disks.md) | What stops a disk that has forgotten from voting? |
| | [receipts](receipts.md) | Who notices if all disks go back in time? |
| Agents | [wire-and-gateway](wire-and-gateway.md) | Which protocol, and what does a gateway spare the leader? |
| | [idle-agent-memory](idle-agent-memory.md) | How small can an idle agent be? |
| Floods | [flood-study-design](flood-study-design.md) | How does a study become jobs? |
| | [flood-sizes](flood-sizes.md) | Which floods does fast mode solve? |
| | [flood-kernel-speed](flood-kernel-speed.md) | Where does the solver's time go? |
| Measuring | [stand-in-fleet](stand-in-fleet.md) | How do thousands of agents share a process fairly? |
| | [checking-from-outside](checking-from-outside.md) | What can clients alone show of the promises? |
