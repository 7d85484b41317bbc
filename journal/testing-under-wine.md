# Testing the Windows build under Wine

## The problem

Most volunteers run Windows, and no test had run that build. CI has only Linux. Wine 8 runs it with wasmtime, child processes and a service manager, so `.ci/wine` uses that.

## What is Wine's and what was ours

| Symptom | Cause | Remedy |
|---|---|---|
| `agent pause` is denied, and a status stays stale | Ours: Windows renames nothing over an open file | Renames wait for readers, and the status is written until it succeeds |
| No Go program starts | Wine lacks `bcryptprimitives.dll` | The script builds one function of it |
| `os.RemoveAll` fails | Wine's error for a newer call is not one that Go expects | An overlay turns on Go's own fallback, for tests only |
| The test of pausing a compile never ends | It waits for a child to use up its processor time. Asked for another process's times, Wine gives the caller's, as a FIXME in its `ProcessTimes` says. | That test stays on Linux. I had suspected the pause itself, but the stacks showed the test waiting before it. |
| The service times out as it starts | The agent guessed from its parent process whether it was a service (commit cec347c), and under Wine it did not answer the manager | The service is told so by a flag |
| Dropping privileges gives "Invalid level" | Wine lacks that setting | That one error is let pass |
| Now and then a child does not start: "Internal error" | Wine needs the address 0x7ffe0000, and Debian's build does not reserve it. Linux starts the heap anywhere in a gigabyte that holds it. A C program that only starts itself failed 2 times in 12,000, with "failed to map the shared user data" | Wine runs without address randomisation, so its heap is always at 0x7d005000 |
| A test passes and `go test` still fails | Wine's own services inherit the test's pipe | Output goes to a file |

The script also sets Wine to connect directly, so that no test searches the network for a proxy.

Wine enforces no accounts or access lists. It shows that the calls are well formed, and not that they protect anything.
