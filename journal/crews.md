# Crews for jobs with large inputs

## The problem

With a new 1 GB input, 8,000 machines outside the offices need 107 shard times of the gateways' whole link. If all start at once, none
ends sooner, and the offices' caches starve with them. With sixty such jobs, every agent fetched all sixty inputs.

## The options

| Design | Verdict |
|---|---|
| Draw confirmers from the agents that hold the data | Plotters can download first, and are then most of the draw. Not built. |
| Draw from all, and pass over those without it | Each is a look. With sixty jobs a confirmation would take fifteen. Not built. |
| An agent keeps to one job until that has no work for it | Plotters give leases back until they meet in one job. Not built. |
| Let each office's downloads double while they stay quick | Thirteen rounds for 8,000 machines, which is a third of the job. Not built. |
| **A crew, which grows in a secret order that no agent can change** | Chosen. Plotters have the same share of it, on average, as of the fleet. |

An agent's rank for a job comes from the pool's secret, so a new leader finds the same crew. A job may have four times its fair share of
the agents, which leaves one in fifty in no crew at all. Machines without a cache join a window at a time. The window grows until
downloads take twice as long as they have at best.

Only an office's machines are believed when they say that they have a cache. Otherwise a single plotter could skip the line.

## What failed

The first window had 256 downloads. On a tenth of the fleet, with a tenth of the link, they slowed the caches so much that nothing ran
for 45 shard times, and the stretch was 3.47. A crew that its offices have filled now starts with 32, and it was 2.70.

The model of the links counts a cache as one connection among all those to the gateways. A real cache opens several, and does better.
It gives an agent all of its 50 Mbit/s, or 160 s for 1 GB. Two hundred real agents behind one cache took 200 s.

## The losers' code

Commit b77ebb0 starts with a window of 256 downloads.
