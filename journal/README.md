# Journal

One entry for each design decision: the problem, the options with their numbers, what failed, and why one won.
An entry records what was known when it was written, and one that was overtaken says so under its title. [The docs](../README.md#docs) have today's behaviour and figures.

Each file in [bugs](bugs) tells of one bug: who found it, its cause, its fix and its test. Those are not listed here.

"The starting design" is the plan from before any of this code. Its figures came from throw-away trials, and entries say when they quote one.
[unreleased-work.md](unreleased-work.md) says what was built after 0.6.0 and taken out again.
[first-working.md](first-working.md) records the first pool that ran, [against-0.2.0.md](against-0.2.0.md) and [against-0.6.0.md](against-0.6.0.md) compare releases 0.3.0 and 0.7.0 with the ones before, and [last-measured-on-0.3.0.md](last-measured-on-0.3.0.md) and [figures-of-earlier-releases.md](figures-of-earlier-releases.md) have the figures that were not measured since.
[what-the-fixes-cost.md](what-the-fixes-cost.md) lists the price of the fixes in 0.5.0 and 0.7.0.

| Area | Entry | Question |
|---|---|---|
| The answer | [fixed-tree-and-blocks](fixed-tree-and-blocks.md) | How can a sum of floats not depend on who ran what? |
| | [value-encoding](value-encoding.md) | How does a value get exactly one small encoding? |
| | [nan-rewrite](nan-rewrite.md) | What do canonical NaNs have to cost? |
| | [shard-clocks](shard-clocks.md) | How does `srand(time(0))` differ by shard, while other jobs keep their hashes? |
| | [admission-on-the-server](admission-on-the-server.md) | Who may be trusted to rewrite a kernel? |
| The sandbox | [engine](engine.md) | Which engines, and how is a kernel stopped? |
| | [instance-reset](instance-reset.md) | How does each shard get a fresh state in microseconds? |
| | [reading-the-engines](reading-the-engines.md) | What did reading wazero and wasmtime turn up? |
| | [go-dispatch-loops](go-dispatch-loops.md) | Why were Go kernels slow? |
| | [child-processes](child-processes.md) | What bounds a costly kernel, and holds one that breaks out? |
| | [scratch-files](scratch-files.md) | How can a cap bound files that no contract declares? |
| | [patching-the-engine](patching-the-engine.md) | How does wasmtime stay patched, when its Go module does not? |
| | [kept-code](kept-code.md) | How is compiled code kept, when it runs unchecked? |
| | [suspending-a-shard](suspending-a-shard.md) | How does a pause lose no work? |
| | [failed-shards](failed-shards.md) | How does a job seal without a few bad shards, with one result for any blocks? |
| | [checkpoints](checkpoints.md) | How is a shard saved, with no help from its model? |
| | [a-smaller-edge](a-smaller-edge.md) | What could go from the sandbox, the agent and the commands, and what could not? |
| Replay | [export-archive](export-archive.md) | What file will still open in years? |
| | [audit-sampling](audit-sampling.md) | What can 1% of a replay show? |
| | [second-replayer](second-replayer.md) | Is the specification enough for a stranger? |
| | [the-submitted-kernel](the-submitted-kernel.md) | Is the kernel that was reviewed the one that ran? |
| | [replaying-a-chain](replaying-a-chain.md) | How does a long chain replay in the memory of a few steps? |
| Trust | [trust-and-risk](trust-and-risk.md) | How much safety does each run buy? |
| | [the-draw](the-draw.md) | Who confirms a vote, and how do plotters game that? |
| | [pricing-the-looks](pricing-the-looks.md) | How many gambles should a job allow? |
| | [stakes](stakes.md) | What should an honest fault cost a job? |
| | [classes-of-machine](classes-of-machine.md) | What if a whole kind of machine is wrong? |
| | [owners-accounts](owners-accounts.md) | What should one machine's fault cost its office? |
| | [small-pools](small-pools.md) | How do three owners finish a job, and get it right? |
| | [vouched-machines](vouched-machines.md) | Who decides when most owners lie? |
| | [the-referee](the-referee.md) | How is a scheduler kept from weakening the draw? |
| | [pairs-only-where-they-pay](pairs-only-where-they-pay.md) | When is a quorum of two worth its risk? |
| | [colluders-recounted](colluders-recounted.md) | Do quicker first votes or slower searches help liars? |
| | [panels](panels.md) | How can a small job on an idle fleet be settled in one round, with no more risk? |
| | [third-votes](third-votes.md) | How do idle machines find a pair's wrong seal, at no cost to other jobs? |
| | [paired](paired.md) | How does a fleet of one class take two runs a shard, and seal later? |
| | [second-engine](second-engine.md) | How is a miscompile that the whole fleet shares found, without a gain for colluders? |
| | [noisy-fleets](noisy-fleets.md) | How does a job end when every machine is wrong now and then? |
| | [results-on-results](results-on-results.md) | What must a job that builds on another wait for? |
| | [runaway-speeds](runaway-speeds.md) | Why did speeds drift, and what else could? |
| | [hunts](hunts.md) | How are machines that share a bug found? |
| | [blaming-a-crash](blaming-a-crash.md) | Did the shard kill the agent, or did the volunteer? |
| | [whose-report](whose-report.md) | How can a report print whole, and still not pose as the pool's word? |
| | [disputes-that-cannot-hide](disputes-that-cannot-hide.md) | When is a sealed job marked as wrong? |
| Keys | [authentication](authentication.md) | How does each role prove itself? |
| | [proof-of-votes](proof-of-votes.md) | What stops a gateway from voting, or from using a token? |
| | [replacing-keys](replacing-keys.md) | How does a pool change keys that 40,000 machines have pinned? |
| Scheduling | [cuts-logged-by-the-first-vote](cuts-logged-by-the-first-vote.md) | How do votes compare, if blocks are cut on the fly? |
| | [tickets](tickets.md) | How do leases outlast a leader, unlogged? |
| | [block-sizing](block-sizing.md) | How large is a block? |
| | [the-tail](the-tail.md) | How does a job end without idling the fleet? |
| | [stretch-near-its-floor](stretch-near-its-floor.md) | When do checks take busy slots, and where else does a stretch go? |
| | [the-long-tail](the-long-tail.md) | What do the last blocks of the largest job wait for? |
| | [many-jobs](many-jobs.md) | How does a leader keep up with thousands of jobs? |
| | [fair-share](fair-share.md) | Whose job gets the next free slot? |
| | [the-real-fleet](the-real-fleet.md) | How is work given to machines that have slots, pauses and offices? |
| | [long-blocks-first](long-blocks-first.md) | Which blocks go first at a job's end, and who confirms in a lopsided group? |
| | [what-each-rule-is-worth](what-each-rule-is-worth.md) | Which scheduling rules can be deleted? |
| | [an-early-look](an-early-look.md) | How can provisional outputs cover a fifth of a job by half of its wait? |
| | [leases-that-never-start](leases-that-never-start.md) | Why did a job wait for ever beside idle agents? |
| | [taking-slots-back](taking-slots-back.md) | How does an analyst get a slot, when no shard ends? |
| | [jobs-that-wait](jobs-that-wait.md) | How can thousands of queued jobs cost next to nothing? |
| | [crews](crews.md) | Which agents should download a large input? |
| Coordinators | [raft-library](raft-library.md) | Which Raft, and how is it driven? |
| | [storage-engines](storage-engines.md) | What holds the log, and what the store? |
| | [reclaiming-disk](reclaiming-disk.md) | Why did the store keep the disk of deleted jobs? |
| | [reading-the-storage-libraries](reading-the-storage-libraries.md) | Do Raft, Pebble and Linux do what we believed? |
| | [token-stamps](token-stamps.md) | Which token counted after a restore in release 0.7.0? |
| | [lapsing-rights](lapsing-rights.md) | Which rights does a restored pool keep? |
| | [whole-restores](whole-restores.md) | How does a restore know that it lacks something? |
| | [salvage](salvage.md) | How does a restore get the most from damaged sources? |
| | [what-a-job-needs](what-a-job-needs.md) | What must the pool keep, so that a job can still be checked? |
| | [damage-keeps-its-vote](damage-keeps-its-vote.md) | How does a pool mend damage on most of its disks? |
| | [judging-a-leader](judging-a-leader.md) | When is a leader that still has a majority of no use? |
| | [empty-and-old-disks](empty-and-old-disks.md) | What stops a disk that has forgotten from voting? |
| | [one-stops-all](one-stops-all.md) | How did one node, client, ban or lost file hold up a pool? |
| | [timeline](timeline.md) | Which history of a pool counts, and who may start another? |
| | [no-guess-of-history](no-guess-of-history.md) | Why do copies wait for an operator, and two pools that meet both halt? |
| | [receipts](receipts.md) | Who notices if all disks go back in time? |
| | [splitting-the-rules](splitting-the-rules.md) | How is tuning kept away from what decides an answer? |
| | [parts-of-the-ledger](parts-of-the-ledger.md) | How are the ledger and a leader split by job? |
| | [sealed-jobs-in-memory](sealed-jobs-in-memory.md) | Why did memory grow with each job? |
| | [the-past-in-the-store](the-past-in-the-store.md) | How can ended jobs and departed workers leave memory, when a catch must still reach them? |
| | [rule-versions](rule-versions.md) | How do the rules change while the pool runs? |
| | [the-pools-date](the-pools-date.md) | Whose clock dates a seal? |
| | [watching-a-pool](watching-a-pool.md) | How do charts outlive a leader, and what may a scrape or an open page cost it? |
| | [where-the-time-goes](where-the-time-goes.md) | What does the main job wait for? |
| | [comparing-states](comparing-states.md) | Who notices if coordinators' ledgers differ? |
| | [second-opinions](second-opinions.md) | How is a leader with faulty memory kept from answering wrongly? |
| The leader's load | [throughput](throughput.md) | What limits durable votes a second? |
| | [overload](overload.md) | What does a leader do with more requests than it can take? |
| | [a-crowd-of-calls](a-crowd-of-calls.md) | Why did a thousand waiting clients keep a new leader down? |
| | [overload](overload.md) | Why did a command time out on a pool that kept working? |
| | [sealing-at-scale](sealing-at-scale.md) | Why did a job with all its votes wait 30 s? |
| | [long-steps](long-steps.md) | How does no command hold the leader's lock for long? |
| | [the-leaders-lock](the-leaders-lock.md) | Why was a real leader slower than the fleet? |
| | [votes-a-second](votes-a-second.md) | Why had votes become slower than in the last release? |
| | [a-busy-leader](a-busy-leader.md) | What does a leader give up when it is short of CPU? |
| | [short-shards](short-shards.md) | How large must blocks be for the servers to keep up, from a job's first second? |
| | [who-may-run-a-job](who-may-run-a-job.md) | How does a job stay in its group when it runs again? |
| | [one-budget-of-votes](one-budget-of-votes.md) | How does overload slow a pool without collapsing it? |
| | [a-hint-of-the-cost](a-hint-of-the-cost.md) | What may a pool do with a cost that it has only been told? |
| | [surge-in-the-simulator](surge-in-the-simulator.md) | Which rules keep 400,000 machines busy? |
| | [past-a-million-machines](past-a-million-machines.md) | What would a fleet need that one leader cannot serve? |
| | [one-rule-of-rescue](one-rule-of-rescue.md) | How is a late block rescued without giving colluders more chances? |
| | [the-cost-of-a-vote](the-cost-of-a-vote.md) | Where does a vote's time go, on each server? |
| | [larger-pages](larger-pages.md) | How can a small job take few votes on a busy pool, and still end as soon on an idle one? |
| | [small-jobs-on-a-full-fleet](small-jobs-on-a-full-fleet.md) | Where does a small job's time go on a full fleet, and when can a young sweep be stopped? |
| | [shared-costs](shared-costs.md) | Which costs can jobs and waiting clients share, and what held a busy leader's votes up? |
| | [small-jobs-cost](small-jobs-cost.md) | What does a small job cost the coordinators, and which part could go? |
| | [400000-real-agents](400000-real-agents.md) | What breaks first with 400,000 agents? |
| | [separate-hosts](separate-hosts.md) | What do the surge and the day's mix show on hosts of their own? |
| | [lighter-votes](lighter-votes.md) | What made a vote cheaper to count, to store and to pass on? |
| | [cells](cells.md) | How can several dispatchers share one log, and give colluders nothing? |
| | [a-new-leader](a-new-leader.md) | Why did a change of leader stop a large job? |
| | [ten-times-the-fleet](ten-times-the-fleet.md) | What grows faster than the job? |
| | [field-on-many-machines](field-on-many-machines.md) | What limits `field` on separate machines? |
| Bulk data | [values-through-the-log](values-through-the-log.md) | How do large values reach a majority of disks? |
| | [large-values](large-values.md) | Where do large values go, if not through the log? |
| | [room](room.md) | How much disk does a job of maps need? |
| | [booking-room](booking-room.md) | Who may take how much of the disks, so that every job can end? |
| | [smaller-groups-of-maps](smaller-groups-of-maps.md) | Why did maps take longer than sums? |
| | [keepers](keepers.md) | How is one server's flipped bit kept out of a seal, and the work on values spread? |
| | [keeping-files](keeping-files.md) | How does a pool keep millions of files without millions of objects? |
| | [held-values](held-values.md) | How does the leader keep track of 30,000 maps without going round them? |
| | [gathering-values](gathering-values.md) | Why did flood maps overload the leader's links? |
| | [inputs-in-chunks](inputs-in-chunks.md) | How does an agent fetch only what its shards read? |
| | [reading-kept-files](reading-kept-files.md) | How does a shard prove one of two million files that another job kept? |
| | [declared-tables](declared-tables.md) | How is a row of totals told from a case, and a unit from a name? |
| | [tables-of-cases](tables-of-cases.md) | How does a shard get its own row of a long table? |
| | [working-folder](working-folder.md) | How does an unchanged model get the paths that it has on Linux? |
| | [porting-kit](porting-kit.md) | How does an existing model build unchanged, and not go wrong in silence? |
| | [python-package](python-package.md) | How does Python get exact results quickly, with no second client? |
| | [new-features-timed](new-features-timed.md) | How long do the new features of 0.8.0 take, at their usual sizes and at ten times those? |
| | [office-caches](office-caches.md) | How can a cache serve what it may not read? |
| | [slow-links](slow-links.md) | How is a liar who trickles told from a machine behind a full link? |
| Agents | [wire-and-gateway](wire-and-gateway.md) | Which protocol, and what does a gateway spare the leader? |
| | [idle-agent-memory](idle-agent-memory.md) | How small can an idle agent be? |
| | [volunteers-terms](volunteers-terms.md) | What did the agent misread of its machine, and what caps its traffic? |
| | [offices](offices.md) | How do an office's terms reach 5,000 machines, at no cost for each vote? |
| | [finding-a-route](finding-a-route.md) | How does a laptop reach the pool from any network? |
| | [service-accounts](service-accounts.md) | Under which account does the service run? |
| | [self-updates](self-updates.md) | How are agents updated, without the pool having that power? |
| Analysts | [stopping-early](stopping-early.md) | How does a job end early, and keep its votes? |
| | [large-sweeps](large-sweeps.md) | How does the pool take 10,000 variants at once, and show them without a walk? |
| | [sets-of-jobs](sets-of-jobs.md) | How does the pool know a study or a sweep as one thing, and a source that is only screened? |
| | [sweeps](sweeps.md) | How are many variants of a job run and compared? |
| Floods | [flood-study-design](flood-study-design.md) | How does a study become jobs? |
| | [flood-inputs](flood-inputs.md) | Which files can be refused without refusing sound ones? |
| | [reading-the-gis-formats](reading-the-gis-formats.md) | Do we read grids and projections as GDAL does? |
| | [flood-scheme](flood-scheme.md) | Which scheme gives a loss that does not depend on its time step? |
| | [flood-weirs-and-steps](flood-weirs-and-steps.md) | Why did a levee pass too much, and the loss depend on the size of the cells? |
| | [flood-walls](flood-walls.md) | Where does a wall lie, and when can its benefit be believed? |
| | [flood-subgrid](flood-subgrid.md) | How are fewer cells solved for the same answer, and how few? |
| | [flood-sense-checks](flood-sense-checks.md) | How is a flood that makes no sense told from a bad one? |
| | [flood-sizes](flood-sizes.md) | Which floods does fast mode solve? |
| | [flood-stratified-years](flood-stratified-years.md) | How do fewer years give the same error, and a true one? |
| | [flood-weighted-years](flood-weighted-years.md) | How does a study solve far fewer floods, with no bias and a true error? |
| | [flood-shared-work](flood-shared-work.md) | What can floods and scenarios share, with the same bits? |
| | [flood-first-answers](flood-first-answers.md) | What can a study say before it has run? |
| | [flood-drawn-years](flood-drawn-years.md) | How are years that each need a flood made few, and mapped? |
| | [flood-measures](flood-measures.md) | When does a measure pay, whom does it harm, and how is a loss checked by hand? |
| | [flood-maps](flood-maps.md) | How do another model's maps become years? |
| | [flood-proof](flood-proof.md) | What proves a whole study, and not only its jobs? |
| | [frozen-method](frozen-method.md) | How does an old study still verify, once the model has changed? |
| | [frozen-beyond-4-gib](frozen-beyond-4-gib.md) | How does WebAssembly hold a study of 100 million cells? |
| | [terrain-and-evidence](terrain-and-evidence.md) | What shows that a terrain is wrong, if it looks sound? |
| | [flood-stated-facts](flood-stated-facts.md) | Which facts must a study state, since no default is safe? |
| | [buildings-in-the-water](buildings-in-the-water.md) | Which buildings cannot be flooded every year, and what is done with them? |
| | [flood-errors](flood-errors.md) | Which errors does a loss state, and do they hold? |
| | [calm-day](calm-day.md) | What do the river and the sea do on a day with no flood? |
| | [flood-silent-losses](flood-silent-losses.md) | Which sound keys and files give a wrong loss together? |
| | [flood-kernel-speed](flood-kernel-speed.md) | Where does the solver's time go? |
| | [flood-vectors](flood-vectors.md) | How does one source in Go use vectors? |
| | [flood-speeding-up](flood-speeding-up.md) | How does water pay for the speed that it gains, in any narrowing? |
| | [flood-ripples](flood-ripples.md) | Why did deep water ripple, and what calms it? |
| | [flood-slow-waves](flood-slow-waves.md) | How does a steady flood take fewer steps to the same levels? |
| | [flood-step-in-assembly](flood-step-in-assembly.md) | Where does a whole study's time go, and what is left to gain? |
| | [flood-solve-once](flood-solve-once.md) | How do other buildings need no new floods? |
| | [flood-waits](flood-waits.md) | What does a study wait for between its jobs? |
| Measuring | [stand-in-fleet](stand-in-fleet.md) | How do thousands of agents share a process fairly? |
| | [lean-stand-ins](lean-stand-ins.md) | How does a benchmark measure the pool, and not its fleet? |
| | [sped-up-rules](sped-up-rules.md) | Why did sped-up runs hide the cost of checks? |
| | [a-real-day](a-real-day.md) | How is a working day measured on real processes? |
| | [a-day-to-its-end](a-day-to-its-end.md) | What kept a whole day from ending, and what made its mix cheaper? |
| | [maps-in-memory](maps-in-memory.md) | Why did a fleet that writes maps run out of memory? |
| | [checking-from-outside](checking-from-outside.md) | What can clients alone show of the promises? |
| | [promises-of-0.8.0](promises-of-0.8.0.md) | What does this release promise, and what did a second checker find? |
| | [closing-runs](closing-runs.md) | What did faults at full size, an hour's soak and 900 machines find? |
| | [late-refusals](late-refusals.md) | Why did a refusal take over 5 s on a busy machine? |
| | [steady-tests](steady-tests.md) | Why did tests fail by chance? |
| | [quick-tests](quick-tests.md) | Where does the time of the tests go? |
| | [scenarios](scenarios.md) | How are the scripts of past bugs kept short, and run? |
| | [testing-under-wine](testing-under-wine.md) | What can be learnt of the Windows build without Windows? |
