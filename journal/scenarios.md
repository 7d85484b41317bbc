# One harness for the scripts of past bugs

**The problem.** Sixty-one scripts had over 11,000 lines, mostly copies of a few preambles, and nothing ran those of fixed bugs. Their first run together found [a real fault](bugs/ban-leaves-dissenters-caught.md).

**The design.** They are now the [scenarios](../scenarios/README.md), with a third of the lines. Commit aabc3a51 replaced the old ones. They stayed in Python, since a rewrite in Go would have changed every assertion. Ports are claimed across processes, so that all can run at once.

**How we know that they assert the same.** Each script's numbers and strings were compared before and after, and only plumbing was gone. All 59 of fixed bugs pass, and the two of known issues fail as they should. Four whose bugs are in 0.5.0 were run on that release, and each failed with its bug's symptom.

**What changed.** A command's default time limit was 60 to 200 s, by preamble. It is now 60 s, or 100 s for one that only prepares the story. A crash now gives no verdict, where Python's exit code used to pass for a known bug's failure.

**The cost.** They mostly wait. On three busy cores the slowest took 207 s, of which 120 s are sleep, and the next 124 s. CI runs them beside the known issues.
