# Cells waited behind machines that never answered

**Found by** a tester, a model, who read the rule for referrals and then tried it in the fleet's simulator.

**How it showed.** Four offices had 18 to 72 machines in six cells. Those of one office stayed connected and took leases, but never answered. In 11 of 13 fleets, a job of 200 short shards had not ended after 20 minutes. The fleet of 24 was followed for two hours. With one cell its job took 7 s.

**Cause.** A cell of few owners refers a task that is held up, but three things kept it from that.

- A lease that waited for a slot might always "yet answer". Two hung machines each held the rescue of the other's run, for ever.
- Since [long shards are left to run](cells-stop-a-few-owners-long-shards.md), a task stayed for an hour a shard if another machine could take it, even if none did.
- Each page of a cell whose machines all hung waited twice as long as the last.

**Fix.** A machine seems hung once all its runs have taken 10 s more than 16 times a known time, doubled as the other waits are. No task waits for such a one. A block that has a vote waits only that long for a rescue. A cell whose machines all seem hung refers all its pages at once.
With the first change alone, 9 of the 13 jobs ended in 20 minutes. With the second too, all did, in 20 to 108 s.

**What is left.** Hung machines still cost such a pool minutes, since the cell goes on drawing them. Beside a cell of three, 200 shards took 7 minutes.

**Still open.** Nothing is referred from a cell of more than four owners, even if all hang. With 6 or 12 in each of four cells, none of 16 jobs of 1 to 200 shards ended in 30 minutes, and one that was followed had not after five hours.
With 3, two of 8 jobs did not, and the one that was followed took 64 minutes. Both of those that were followed ended within 10 s once the hung machines left.
Letting a larger cell refer once all its machines seem hung left fewer shards open in 10 of the 16 jobs, but ended none, so it was not kept. `TestKnownBug_cells_wait_behind_hung_machines` has both sizes.

**A job with no timed shard** could not tell a hung machine from a long shard, and waited for its time limit. Such a cell now refers one page after a minute, if no machine is free for a copy, and any cell's vote gives it a time.
That alone still left jobs of 3 and 5 shards open after 10 minutes, since each page that a cell gave up doubled the wait of its others. A task now keeps the wait that it came with.
Jobs of 1, 2, 3, 5 and 30 shards take 1.5, 2.3, 3.6, 5.3 and 6.3 minutes. The first and last took 2.7 and 7.5, and the others had not ended after 10. Long shards that fill such a cell lose a minute on one page.

**Test.** `TestAnOfficeThatNeverAnswersStopsNoJobInCells`, `TestACellWhoseMachinesNeverAnswerStopsNoJob` and `TestACellWhoseMachinesNeverAnswerStopsNoJobThatHasYetToBeTimed`.
