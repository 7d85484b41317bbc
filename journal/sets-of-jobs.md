# Sets of jobs, and sources by id

## The problem

A study or a sweep existed only in its client. `flood run` kept a key and a list of ids in each job's folder, and a sweep was three kinds of label.
Testers found one bug after another in that bookkeeping, and each fix made the next. Three could not be fixed in a client at all:

- [A job whose answer was lost](bugs/changed-study-runs-on-outside-its-group.md) was in no list, and ran on outside the study's new group.
- [A stop at the length of a base](bugs/sweep-stop-refused-at-base.md) had no way to say that the base stood for its variant again.
- [A screened job](bugs/screened-study-shares-no-dispute.md) has no result hash, and that was the only way to name a source.

## The design

A set is a record in the ledger, made before its first job. A job names the set and a *place* in it, such as `baseline-years` or a variant's number.
The job that took a place last, in the set's latest run, is its *current* job. The set's state is worked out from those, and is stored nowhere, so it cannot disagree with them.

| Question | Options | Chosen, and why |
|---|---|---|
| What is a set to a user? | Its own commands and paths, or an id that goes wherever a job's does | The id. Pause, cancel, stop, seal, share, delete, reports and the page's controls needed no second copy, and there is nothing new to learn. The price is that a `Job` in the API may be a set, and that `outputs` and `export` must refuse one. |
| Is a changed study a new set? | One set for each run, or one for each results folder | The folder. A new group must reach the jobs of every earlier run, and a job that two runs share would belong to two sets. |
| Which job stands for a place? | The newest, or the last to take it | The last to take it. With the newest, a study that is changed and changed back shows the wrong job, and a base can never return. |
| Who finds the job of an earlier run? | The client by a key, or the pool by place and contract | The pool. It already knows which jobs are disputed, failed or deleted. The client had to stop once to learn that, and now replaces a disputed job in its first run. |
| Who plans a sweep's stop? | The leader, as a list of steps, or the ledger | The ledger. A variant may end between a plan and its entry, and a sweep of 500 would then have to plan again and again. |
| Do the readers of a set follow from it, or are they written to each job? | | They are written to each. Every check of a job's readers stays as it was, and one job can still be unshared. |
| Are stored studies made into sets at the upgrade? | By their names, or when they are next run | When next run, from the ids in their folders. Two studies can have one name, and one `delete` would remove both. Sweeps have an exact label, and are gathered at once. |

**Serials.** A job's serial was the log index of its submission, and keys all that is stored of it. One entry now makes up to 500 jobs. Their serials run ahead of the log, and
a job that has such a serial keeps its log index beside it. Three comparisons of a serial with a log index had to change. One of them decides whether a seal is in doubt.

**Screened sources.** An id alone is not enough. A source can be sealed, with other outputs, between a client's reading it and the submission. So the order holds the hash of the outputs that were read.
The job is sealed only after its sources, and the entry that seals a source fails every job that has misread it, and those built on them. A job that waits for a source which can no longer be sealed fails too.
`seal` on a job does not seal its sources, since they may be another analyst's. It waits, and says for what.

## Numbers

One ledger with 100,000 other jobs, and a sweep of 500 variants of 2,000,000 shards, each with 200 done. These are single runs on a busy machine.

| One entry | Takes |
|---|---|
| a submission into the set | 0.1 ms |
| pause | 0.3 ms |
| delete | 15 ms |
| stop | 92 ms, as the mean of three runs of `BenchmarkStoppingASweep`, which has no other jobs |

The stop took 780 ms at first. Half of that was each member's search of all unsaved pages as it ended, and most of the rest made pages that only a reader in mid-command needs.

Finding the jobs with a result hash took a walk over all jobs, or 2.5 ms, for each source of each submission. With an index it takes 5 µs. A second index finds a job's dependants.
Dropping a report still walks all jobs to find the file's other users. A study does that once at the start of a later run, where it did so twice for each scenario.

## What could not go

`ledger/twins.go` guesses which jobs a result hash means. Studies and `{ job = "ID" }` no longer use it. But `rests_on` and `{ result, export }` are in the manual, and
stored jobs rest on twins, so all its rules stay.

## What went wrong on the way

- An empty reading was an empty slice in memory and nil after a restart, and the check for a reading compared with nil. Coordinators could have disagreed. The test that reloads one of two ledgers after every random command led to it. The API never sends an empty one.
- The first version panicked if a step of a set's command was refused after the checks. But one member's recount can catch a voter and end another member, and a panic in the ledger stops every coordinator. Such a member is now left as it is.
- The leader learnt that a job had been screened from the id in the command to seal it. With a set's id there, it would have taken the members for jobs that were never screened.
- The first view of a set asked the dispatcher about each of 500 jobs, at up to a millisecond each, every two seconds for an open page. It now asks about 16.

## Finer rules

A command happens to the whole set or not at all. A cancelled study refuses any more jobs, even from `job extend` or `stop`, until it is run again. A stop cuts each unfinished job of a study to what it has done, unless another job rests on it. A deletion asks which runs are meant because a folder on a cloned disk counts as the same study.

A set's progress is the mean of the shares of its jobs and of its shards that are done, and never falls until the run has ended. If you then extend or seal it, its progress starts again, and leaves out the jobs that were done. For a reader of only some of its jobs, the others count as not begun, until theirs are all done. A study submits its later jobs only when the earlier ones have ended, so its time left is what `flood run` foresees.

A study is the same set in every run with the same results folder, even if you rename that folder or move it on its disk. A copy of the folder begins a set of its own, and is computed afresh. So does a folder that is moved to another disk, since that makes a copy, and on Linux one whose local disk is now on a host of another name. The row describes its latest run. The jobs of earlier runs stay in the set, and `job list --set ID` shows them. A job that you make from one of those, by extending or stopping it, is no part of the latest run either.

A job that reads the result or the files of a group's job gets that group if it names none. It is refused if it names another, or reads from two groups. Once a study is kept to a group, its earlier jobs and their readers also run only there, even for a recheck. Those jobs were public, so a reader with a group of its own keeps that. Anyone with only a scenario's job sees only that scenario's report.

## Rarer cases in the API

- If a set has no group, a job may have its own.
- While a study is run again, its last report is hidden. It is shown again only if this run is cancelled or fails, and its page then says that it is from an earlier run.
- A later run also makes a job anew if its source can no longer be sealed.
- When a set gets a group, a job that lacks only votes for its seal goes on inside that group. If the job was submitted in another group, the change is refused until it has ended. A `PATCH` of the group begins no run.
- If the only job of a place is deleted from a complete set, the set is `failed` until that place has a job again, or the set is marked complete.
- A set's labels also find its jobs in a list.
- An earlier job can join a set only if it is in no other. It is then part of the present run, has its id as its place, and gets the set's readers and pause. If it has less assurance than the set, the set shows the job's.
