# An emptied coordinator joined a drill, and took the gateways with it

**Found by** the tester of [the rule that kept drills apart](paused-gateway-follows-drill.md).

**How it showed.** A drill used a retired host's address, and one of its seats was free. The live coordinator of that name was emptied, and took the seat. The gateway followed. A sealed job was unknown, with no halt, and the gateway then refused the real pool.

**Cause.** A drill and a real restore were one command, with the same keys. Nodes guessed from addresses which it was, and three such rules had failed. No guess can work: a drill on retired hosts sends the same bytes as a real restore onto them. Only the operator knows.

**Fix.** The operator now says which, and the survey of addresses is deleted.

- A drill's nodes have `drill = true`. Its coordinators' certificates then have another role, and every TLS handshake between a drill and the pool fails, also with nodes of 0.4.0. A drill gives and heeds no receipts, which had halted the real pool. Its data folders are marked, so that the pool's settings cannot start them, nor its settings the pool's.
- A real restore that leaves out any of the pool's coordinators needs `--replace-pool`.
- A restore with neither is refused, unless it lists every coordinator of the backup and of the host's `members.toml`. So 0.4.0's restore in place works as before, and its drill stops with both remedies. The backup and the host may both be old, so the roster records that no word was given. Any coordinator, gateway or keeper that knows of a further coordinator then refuses it.

Requiring a word for every restore was weighed. It is simpler, but breaks the released guide's commands where they are right. A restore with no word, at all the addresses that anyone still knows for the pool, is therefore taken as the pool's own.

The same mistake let an emptied coordinator of a restored pool join the hosts that the restore had replaced. The roster and `members.toml` now have the time of the restore, and it joins no earlier group.

**Cost.** A drill needs a line in each `node.toml`, and a restore onto other hosts a flag. Commands and agents of 0.4.0 cannot open a tunnel to a drill. A gateway that was off while a coordinator was replaced, and until after a restore with no word, refuses that restore until a file is deleted, as it says.

**Test.** In `internal/node`: `TestAnEmptiedCoordinatorOfThePoolTakesNoSeatInADrill`, `TestNodesThatKnowOfLaterCoordinatorsHoldBackARestoreWithoutThem` and `TestAnEmptiedCoordinatorDoesNotJoinThePoolThatARestoreReplaced`. The tester's script is in `scenarios/`, and now does what the refusal says.
