# Page misstates small things

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A study that had done 29 shards of 100 read as 28%. A rerun could end before it was submitted. A failed job's kept shards went unmentioned. Deleting a job shows a throughput of 0 for ten seconds. In its last seconds a healthy study speaks of next jobs, though none is due.

**Cause.** A float holds 0.29 a little too low. A rerun that took up all its jobs ended when they had. The throughput is the change in a count that leaves out deleted jobs. The pool learns only at the end that a study has no more jobs.

**Fix.** The first three are mended, at no cost. The script that showed the first passes.

**What stays open.** The last two. `TestKnownBug_page_misstates_small_things`, in `internal/api`, shows the throughput.
