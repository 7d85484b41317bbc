# `join` and `leave` destroyed a volunteer's own files

**Found by** a tester of the clients and the agent.

**How it showed.** With `--dir` on a folder that had `updates/2026-q4.txt` and `status.json`, `join` replaced the second and `leave` deleted both.

**Cause.** `join` looked only at `spool/` and `cache/`, while `leave` deleted all ten of the agent's names, and anything like `.cache-…` as a draft. `agent` also deleted a file `stop` before it looked.

**Fix.** A folder that is not yet an agent's is refused, before anything is written, if any of the ten names is taken by what no agent made. `leave` refuses a `membership.json` that is no agent's. It knows drafts by their exact form, and in `updates/` deletes only the files that an update makes, since an earlier release may have joined beside such a folder.

**Cost.** None. What a user puts into `spool/` or `cache/` after joining still goes with them.

**Test.** `TestNoFileOfTheVolunteersIsReplacedOrDeleted`.

That fix also refused a folder with only the agent's own log, as a service leaves that starts before `join`. A log that is empty, or begins as the agent's does, now passes: `TestAFolderWithOnlyAnAgentsLogCanBeJoined`.
