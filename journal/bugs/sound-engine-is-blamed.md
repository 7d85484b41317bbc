# Sound engine is blamed

**Found by** a reviewer, a model, in reading [an earlier record](../second-engine.md).

**How it showed.** Three conspirators can get a sound engine distrusted for 30 days, so that a kernel's jobs run about four times slower or get no check on a second engine.

**Cause.** A wrong answer that newly drawn owners repeat is put down to the engine, and no later run clears it.

**Fix.** From version 6 of the rules, five newly drawn owners must contradict the interpreter on an engine before five agree with it. For colluders who are a share f of the fleet, each try wins with a chance of about 126 f⁵, where it was 3 f², and a lost try has them caught.
In a pool that has shrunk, a sealed job's trial also waits for the owners who are away.

**Cost.** A true fault is found three runs later. In a pool that has shrunk to four owners or fewer, the job can stay in doubt for up to three days.

**Test.** The transcript `engine-is-cleared.txt`.

Colluders who are 12% of the fleet [still did it in 2 jobs of 300](budget-helps-colluders.md).
