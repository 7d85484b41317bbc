# Agents that update themselves

## The problem

A flaw in the sandbox could be mended only by asking 40,000 volunteers to install a program. Any remedy is also a way to run native code on all their machines, so the pool must not hold it.

## Signing

| Option | Verdict |
|---|---|
| go-tuf | The plan. Its two latest releases need Go 1.27, and we build with 1.26. It also brings sigstore's modules, four roles, and metadata that expires: someone must sign every few days, and the agent must trust its clock. |
| A library for self-update | These replace the running program, which the service's account must not be able to do. |
| **Signed notes, from `golang.org/x/mod`** | Chosen. Go's own checksum database uses them, the module was already among ours, and a note takes several signatures. |

What TUF would have added is revoking a key in band, and noticing a server that withholds updates. The first is a real loss, and the docs say so. For the second, an operator sees each agent's version and can turn old ones away.

Releases come from a web server and not through gateways. An agent that the pool refuses, or whose protocol is too old, is the one that most needs an update.

## Switching

| Option | Verdict |
|---|---|
| Overwrite the installed program | Needs an administrator's rights, fails on Windows while it runs, and a program that dies at start cannot put the old one back. |
| `exec` the new one | Windows has none, and again nothing is left to go back. |
| **The installed program runs the new one as its child** | Chosen. It costs an idle process. The two share only a variable, one line of JSON and an exit code, which can never change. |

The child stops when its standard input closes. That works on every system, and also when the parent is killed.

My first design trusted the folder of updates, having checked each download. But root may run `tidepool agent` in a folder that the service's account can write. So the signature is checked again at each start, and an administrator's run ignores that folder.

A version must be welcomed by the pool within ten minutes. A laptop on a train fails that test through no fault of the release, so a rejection lasts only a day.

Stopping at once would have thrown away running shards, which may be an hour's work. The agent first finishes the blocks that it has started.

## Measured

200 agents on 12 cores of a loaded machine, looking every second, with strict jobs of 4,000 shards running throughout. One run.

| Release | Outcome | All 200 within |
|---|---|---|
| Signed by another key | refused | 6.6 s |
| Older | passed over | 6.9 s |
| Fails its self-test | never started | 7.1 s |
| Passes it, and dies at start | rolled back | 9.2 s |
| Sound | running | 56 s |
| A later one that dies at start | rolled back to the sound one | 13 s |

All four jobs had the hash of a local run, and no worker was caught.

## The losers' code

None of the losing options was committed, nor was the first design, which trusted the folder of updates.
