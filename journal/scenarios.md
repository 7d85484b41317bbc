# One harness for the scripts of past bugs

**The problem.** Sixty-one scripts had over 11,000 lines, mostly copies of a few preambles, and nothing ran those of fixed bugs. Their first run together found [a real fault](bugs/ban-leaves-dissenters-caught.md).

**The design.** They are now the [scenarios](../scenarios/README.md), with a third of the lines. Commit aabc3a51 replaced the old ones. They stayed in Python, since a rewrite in Go would have changed every assertion. Ports are claimed across processes, so that all can run at once.

**How we know that they assert the same.** Each script's numbers and strings were compared before and after, and only plumbing was gone. All 59 of fixed bugs pass, and the two of known issues fail as they should. Four whose bugs are in 0.5.0 were run on that release, and each failed with its bug's symptom.

**What changed.** A command's default time limit was 60 to 200 s, by preamble. It is now 60 s, or 100 s for one that only prepares the story. A crash now gives no verdict, where Python's exit code used to pass for a known bug's failure.

**The cost.** They mostly wait. On three busy cores the slowest took 207 s, of which 120 s are sleep, and the next 124 s. CI runs them beside the known issues.

## Failures by chance

Two scripts failed in one full run. All were then looped, up to nine at once on five cores, and read for races.

| Script | Cause | Fix |
|---|---|---|
| any, with "the pool did not start" | The harness and `tidepool up` drew ports from ranges that overlap, and neither saw the other's claims. This was found by reading: the one failure had kept no logs, and never came again. | Both use one range and one claim. A failed script prints the end of each log. |
| `wrong-vouched-job-catches-the-fleet`, 2 of 24 runs | [The pool's own fault](bugs/wrong-vouched-job-catches-the-fleet.md). | The script is unchanged. |
| `slow-follower-slows-seals`, 1 of 5 | It compares two timings, and the other scripts' load changed between them. | It runs last and alone, with the same limit. A median would be steadier, but would pass a fault that slows only some jobs. |
| `restore-changes-a-machines-owner`, twice | `join` runs the agent at the lowest priority, and it took over 20 s to start. | The harness joins at the ordinary priority. |
| `reclaiming-fills-disk`, twice | Three real agents on busy cores did not prepare its jobs in 110 s. | Stand-ins do, with no busy loop in the kernel. |
| `leader-that-cannot-write-bucket-stays`, by reading | It gave a coordinator eight drains to get the lead. Ties always go the same way, and in one of three trials the third coordinator first led after 19. | The other candidate is stopped during one drain. |
| two scripts of the web page, by reading | They gave the server 2 s to listen. | They wait for it. |

**A script that could not fail.** `reclaiming-fills-disk` passed without [its guard](bugs/reclaiming-fills-disk.md). A small disk now has blob files of 5 MiB, and Pebble first rewrites those with the fewest live values. Those copies fitted, and made room for the next, so the pool ended with 11 to 23 MiB free, against 1 to 12 with the guard. Neither a more even mix of jobs nor a stricter count of the ballast made it fail. So the script now also looks for the copies themselves. Without the guard it found 1.3 to 4.3 MiB on each disk, in three runs of three, and with it none.
