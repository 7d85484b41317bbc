# Results that rest on other results

## The problem

An extension takes over its base's values and none of its votes. It was sealed though every vote of the base was void, and even when it was already marked as disputed. Its own sealing
could then drop the base's votes to make room, and the recheck with them. A job that read another's result had no link to it at all, and a flood study is a chain of such jobs.

## The design

Each job lists its sources. It is complete only while none of them has a block to recheck, and it fails when one is disputed.

| Choice | Why |
|---|---|
| Fail, and do not run the shards again | For an input there is nothing to run again: the contract holds the wrong bytes. One rule serves both kinds. |
| The client names the results that it used | The pool could find a result folder by reading the input, but not a study's inputs, which the analyst's machine works out from earlier outputs. A client that says nothing harms only its own job. |
| A study's job rests on all that the study has sealed before it | That is more than it used. But the study fails anyway if any of its jobs is disputed. |
| A recheck may be closed while a job waits for it | Otherwise one catch in a pool of three would hold an extension until a fourth owner joined. A closing is all that the extension's own blocks get there. |

## Votes that must be kept

Never to drop a job that is being rechecked seemed unbounded, since a small pool may never finish one. It is not: a job is settled when it is sealed, and can be dropped at that moment. But old
jobs would then take all the room, and new ones would lose their votes at once. So jobs that are needed get as much room again, and no more.

## What is left

A stopped job loses the hunts for catches on shards that it gave up, since it cannot lease those. Its risk is that of a job which was submitted at its length, and so never met those faults.

## Naming a result by its hash

A job file can name a result by its job's id, or by its hash. If you name a hash and have several jobs with that result, the job rests on up to eight, and waits for none while one of them stands. It is refused if one of those is disputed, unless a job that you submitted afterwards has the same result. Another analyst's job counts only if it is shared with you or you read its export, and is named only if it is shared.

In the API, a hash in `rests_on` that has no `sealed_as`, and that none of your own or shared jobs has, stands for any job that has it.

A job that reads a screened job fails if sealing changes that job's outputs.

## The losers' code

The design is f222db1, and the extension that was sealed over void votes is in 9ee8d5f. No other design was committed. These are changes for correctness, and were not timed.
