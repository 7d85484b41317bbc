# An office's account

## The problem

Most of a fleet is office desktops. A tester, a model, who played their administrator had to visit each machine to change a term, and could not see which were working. The only account that lists machines is an operator's, which can do everything.

The leader must not do more for a vote or a heartbeat. Heartbeats end at the gateways, and should stay there.

## How the terms travel

| Option | Verdict |
|---|---|
| Each agent polls for them | 5,000 machines at twice a minute are 170 requests a second, for ever. |
| Gateways poll, and pass them on | It keeps the leader out, but a new machine would work until its gateway had heard. |
| **In the Welcome** | Chosen. It comes before any lease, and again from each new leader. A change welcomes that owner's machines again. |

The ledger and the gateways carry the terms as text. An agent saves them beside its key, since a file of their own could be deleted, and nothing would show that it had been there. It keeps its office's terms and its user's side by side, and never merges them. Two sets of hours have no short intersection, and the status can say whose term stops the work.

An agent that meets a term which it does not know rests. One of 0.7.0 knows none and sends no digest of them, which is how the list tells it.

A restore ends the account's token, but not its terms. Ending those would set every desktop working in office hours.

At first agents followed the backup's terms, which silently lifted any later pause, or all terms if the backup was older than the account. Now the Welcome says whether the office has set its terms in this epoch. Until it has, an agent also keeps those that it had. Pausing the office at each restore would have cost the pool most of its fleet, and letting the later date win would have let one wrong clock fix the terms for good.

## Why it rests, and when it was seen

The reason rides in the frame that already tells of a machine's slots, and so costs nothing while it stays the same. Only an office's machines send it.

| Option for the last sighting | Verdict |
|---|---|
| Only in the leader's memory | A new leader would know nothing of a machine that has been off for a week. |
| Log each disconnection | A gateway that fails would log 50,000 at the worst moment. |
| **Survey who is connected every ten seconds** | Chosen. It logs those that have gone, and the others once an hour. |

So the time is up to ten seconds early, or an hour if the leader died as the machine left. A pool with no office takes no survey.

## Figures

One coordinator, one gateway, 5,000 lean stand-ins of one office and a real agent shared three cores, with no job running. A client asked the leader for `GET /me` every 12 ms meanwhile. Each row is the worst of three rounds of five.

| Meanwhile | It took | Median request | Slowest request |
|---|---|---|---|
| Nothing | | 1.9 ms | 19 ms |
| `office machines` | 0.15 s | 1.8 ms | 22 ms |
| `office set` | 0.22 s | 2.4 ms | 273 ms |

A pause reached the real agent, and showed in the list, in 0.24 s. After a change, the gateway and the stand-ins handle 5,000 frames on the leader's cores. I did not separate that from the leader's own share. An office's changes are kept half a second apart.

## The new terms

- **In use.** A service sees no keyboard. On Windows it goes by whether a screen is locked, and on Linux by logind's hint, which some desktops never give. Both err towards resting. A helper in each user's session would see more, but is a second program to install and update.
- **Rate.** All connections share one bucket, beneath TLS, in turns of a 64th of a second's bytes. So at the least rate a heartbeat passes 40 transfers within a second, where a gateway may be silent for three.
- **Days.** "Mon, Wed 9-17" may or may not include all of Monday, so it is refused.

## The installer

A release's program for Windows has 107 MB, and the one with only the agent 44 MB. Its MSI has 17 MB. The MSI only unpacks the program and runs `join --unattended`, so there is one way to make the service.

At first, uninstalling left the pool unless Windows said that it was an upgrade. Wine does not say so, and an upgrade deleted the machine's key. Now only `LEAVE=1` does that.

## Not known

No real desktop has run any of this.

## The losers' code

None of the other options was built.
