# A late answer delays a refusal

**Found by** a model, in reading what a fix had left. This bug is open.

**How it shows.** A command can take up to 22 s to refuse, where five are promised, if its gateway's first answer took over 0.6 s.

**Cause.** The client [takes that time for the round trip](bug-far-pool-is-called-unavailable.md), and so waits longer. A gateway that is near but had frozen for a moment looks the same.

**Why the fix stays.** A tunnel takes four round trips to open, so a far client cannot both work and give up in five seconds. Before, it could not use a sound pool at all.

**A fix to try.** Time a connection's second round trip too, and believe only the shorter.

**Test.** `TestKnownBug_late_answer_delays_a_refusal`, in `client`, is expected to fail.
