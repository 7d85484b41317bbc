# Finer rules that the manual leaves out

The pages for analysts had gained an exception with each fix, until a newcomer could not find the steps among them. The rules below still hold. They are here because no user acts on them, while a maintainer must know them.

## Floods

- By default a shard has up to 5,000 years in fast mode, and up to 5 in full mode. In full mode it has one if the terrain has over 100,000 cells and the study under 25,000 years, since a job waits for its longest shard.
- With a `precision`, fast mode rounds its years up to whole shards. Full mode rounds `years_per_shard` down to a power of two, of at most 128. In those rounds, a scenario that changes only `fragility` solves just the floods in which a reach fails, and takes the others from the baseline.
- From a steady flood's third hour, its deepest water is given more inertia. That allows longer steps, and does not move a settled level.
- A study stops if over 5% of its loss would come after its floods have ended. Full mode allows one standard error more, up to 50%. Fast mode goes on if no building misses over a millionth of its value a year.
- Full mode checks its reference floods before its years. If any has not settled, a study of 500 years or more tries up to 128 years first, and stops there if they are far off.
- On a sub-grid's maps, thin water counts as a flood wherever the solver's cell is deeper than rain alone made it in any flood of the ladder or any reference flood.
- A culvert pours nothing on a bank that the water at its mouth does not cover.
- An outflow in the sea is refused. So is an inflow or outflow without `from` and `to` whose edge runs far inland, or that would put an inflow on a hillside or behind a bank.
- For the range with several gauges, the years are weighted towards each gauge's own refit.
- With a sub-grid, `flood solve` runs the pilot floods first, if the study has a distribution of peaks. Its `history.csv` has a row at least every five minutes.
- A draft keeps its jobs in `draft/` within the results folder, and cannot be exported. `estimate` times a large study's floods on larger cells, so that it answers in seconds.

The solver's times were last taken for two earlier releases, in three runs each by turns, on a quiet 32-core EPYC. The valley is that of `models/flood/internal/bigriver`.

| What | 0.3.0 | 0.4.0 |
|---|---|---|
| 36 floods at Muncie, CPU-seconds | 9.3 to 9.5 | 8.2 to 8.8 |
| Three hours of rain on the valley | 16.7 to 18.3 | 10.9 to 11.3 |
| Six hours of 1,500 m³/s on 3,000² cells | 44 to 47 | 20 to 22 |

## Jobs

- After the pool has stopped a job's shards three times in a row for other analysts, that job keeps its shards, within its share, until they have run twice as long as any that it lost.
- A job that names a result by its hash rests on up to eight jobs with that result. It waits for no recheck of theirs as long as one of them has all its votes standing. Another analyst's job counts only if it is shared or its export was read, and is named only if it is shared.
- `sweep stop` cuts all variants or none. An extended variant keeps the work of its furthest extension, and its other unfinished extensions are cancelled. If the length is that of the job which it extended, that job takes its place again.
- A machine expects long shards once the pool has timed one, or has been told their time. It also remembers for a day which kernels had them.
- A gateway shows its newest receipt to each new leader before it passes on any request or agent.
