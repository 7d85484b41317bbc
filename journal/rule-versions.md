# The rules have versions, and the log says which is in force

## The problem

Release 0.2.0 compiled its rules in. It refused a command that it did not know and went on with the log, and protobuf let it pass
over an unknown field. With one follower whose trust streak was 11, the leader had a job sealed while that follower had it running with
nothing accepted. Nothing noticed. The next release was to change the trust rules, where values are stored, and what a vote holds.

## The options

| Option | Verdict |
|---|---|
| Stop the whole pool to upgrade | Not even safe: a restart applies the log's tail again, under the new rules. |
| Each entry names its version | A member with an old program still cannot apply it, so the leader needs to know the members' versions anyway. |
| An operator raises the version | One more step to forget, and a pool that is half upgraded for months. It would allow a trial before the point of no return. |
| **The leader logs the raise once every member says that it supports it** | Chosen. A backup is the way back. |

"Every member" counts one that is down as not upgraded, since it may come back with any program.

## Three things that the raise alone does not give

**Nothing new may be logged before it.** Relying on each feature to check the version would fail at the first one that forgot, silently,
on the old followers only. So the leader walks each entry's encoding against a frozen list of version 1's fields, and refuses the rest.
Stripping the new fields instead would have turned an analyst's stricter order into a plain one without a word.

The same walk finds fields that this program does not know. It reads the wire format with tables made from the descriptors, and costs
145 ns a vote, outside the lock (`BenchmarkCheckABallot`).

**Nothing old may be logged after it.** Votes and folds that were worked out under the old rules could follow the raise in the log. Each feature
would then have to read both shapes for ever. Instead the leader ends its reign before it proposes the raise, and begins another when it is applied.
That costs what a fail-over costs, once: gateways were linked again after 0.3 s.

**Release 0.2.0 must not get past it.** It cannot be taught to stop. It does refuse a store of a later format, but a coordinator that is put back
to 0.2.0 before its next checkpoint would skip the raise and go on. So the raise starts with a zero byte, which no protobuf does, and 0.2.0 panics on it.
The message is poor, but the alternative was a voter with a state of its own. Refusing old members' messages would not have done: their own log already holds the entry.

## How it is tested

The test builds 0.2.0 from the repository's history, and upgrades a pool of it node by node with `SIGKILL`, while jobs run. A new leader works
beside old followers, snapshots go both ways, and one coordinator stays old until the end. The first [digests](comparing-states.md) after the raise
then compare what the old code counted with what the new code counted. So the test also guards version 1's behaviour, which no transcript does any more.

A first draft picked its leader by killing leaders until the right one led. Members stand in the order of their names, so the third never did.

## Version 3

A live upgrade now starts from 0.3.0, so the frozen list is that release's. The ledger keeps its branches for version 1, because a stored log may end with such entries. Nothing outside it does:
a leader that finds version 1 raises it to 2 at once, without asking the others. Waiting for all of them would have needed a leader that can work by version 1 meanwhile, if only to remove a dead member.

Two changes needed no version. Speeds are in no digest, so their rule could simply be replaced. And a longer ticket is refused by an old leader, which costs one run. Packing the new
number into the old ticket's spare bits would have had that leader read it as a log index far in the future, which confirms anything.

## The losers' code

Commit 3b59861 has rules without versions. The table's other three options were never committed.

## Version 5

A live upgrade now starts from 0.5.0, so no leader works by rules older than version 4. That deleted the leader's second way to seal, which added pages up again because the ledger had no keepers' hashes. It also deleted the clients' doubt whether a pool keeps requests' ids, and the shorter ticket. The ledger keeps its branches, since a stored log may end with old entries.

An older pool has to be refused in some way:

| Option | Verdict |
|---|---|
| A new leader raises the rules at once, as it did for version 1 | An operator who upgrades one node of three would lose the other two as soon as that one leads, with no way back. |
| The new coordinator follows, but never leads | It would look healthy, and the pool would stop without warning at the second node. |
| **The new coordinator stops, with the remedy, when it hears an old one** | Chosen. The old majority goes on, and the old program still opens the folder. |

It stops only while the rules in force are old. Otherwise one forgotten host could stop a pool that has long been upgraded. A coordinator that is down holds nothing back, since only a leader can remove a dead one.

One branch for old agents stays: those of 0.3.0 send no value of over 16 KiB with their answers. They speak the same protocol as later ones, and a build from source has no version to refuse.

## Version 7

A live upgrade now starts from 0.7.0, and older pools stop for theirs, in the way chosen above. So one list of released fields replaces a list for each release, and nothing outside the ledger asks whether the rules are older than 6.
The programs that timed etcd and NATS beside a pool went too. Commit d2868550 has them, in `peers/`.

Two branches for old agents stay, since they guard answers and not convenience. One refuses the agents whose engine miscompiles. The other reads the engine of an agent of 0.5.0 from its platform, so that blaming an engine voids its votes too.
