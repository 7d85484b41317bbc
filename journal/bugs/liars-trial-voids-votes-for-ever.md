# A trial that liars had won voided every later vote

**What happened.** A finished [trial of engines](../second-engine.md) takes away the votes that contradict it. It did so at every count, so it also took away the votes that came after it.
If liars had won the trial, each honest vote was voided as it came, until no machine was left to ask. The job then never ended, and only the liars' answer could have settled the block.
Two liars were enough, if the job distrusted the other compiler.

**How we knew.** A change to the rescue of late leases gave `FuzzAgentsWithEngines` other draws, and one seed ended with 26 void votes on one block.

**The fix.** A finding voids only the votes that were cast before the trial's last run. An ordinary quorum then settles the block, and catches the liars.
`engine-trial-won-by-liars.txt` shows it. No release had the bug.
