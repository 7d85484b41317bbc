# Agent passes its memory cap

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-wazero-stack-too-small.md).

**How it shows.** A deeply recursive kernel can take an agent over 500 MiB past its cap on memory.

**Cause.** A shard that falls back on the interpreter takes 4 KiB of stack for each frame, which the agent does not book.

**A fix to try.** Book that before the shard runs again.

**Test.** `scenarios/known-bug-agent-passes-its-memory-cap.py` is expected to fail.
