# A waiting job that was given `seal` never ran

**Found by** the tester `review`, a model, on 0.4.0 (2).

**How it showed.** A screening job was sealed before it began, and a smaller one followed. The first had no runs beside idle agents, and nothing said why.

**Cause.** `seal` changes the line in which a job waits. The displaced job was put in a new line during the pass over the lines, and that pass then dropped every line with no first job.

**Fix.** A line is dropped only when it is empty.

**Cost.** None.

**Test.** `TestAWaitingJobThatIsGivenAnotherAssuranceStillRuns`.
