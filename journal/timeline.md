# One number says which pool this is

## The problem

The same keys can come to sign for several histories: a restore, a second founding, a drill. Release 0.5.0 told them apart by three dates (the epoch, the first epoch and the roster's `restored_at`) and by guessing. A restore took empty disks unless it had heard a *rival*. It passed for the pool's own unless some node knew of a coordinator that it left out. A founder founded unless a note said that it had. Each wrong guess had got one more rule, and four bugs were left that no further rule could end:

| Bug | What the servers could not tell apart |
|---|---|
| [unheard-restore-takes-over](bugs/unheard-restore-takes-over.md) | a restore that was left behind, and one that is meant with a host dead |
| [damaged-rival-lets-restore-take-over](bugs/damaged-rival-lets-restore-take-over.md) | the same, beside a damaged disk |
| [first-coordinator-founds-again](bugs/first-coordinator-founds-again.md) | a first set-up, and a repeated one |
| [future-epoch-voids-old-receipts](bugs/future-epoch-voids-old-receipts.md) | a thief's receipt, and one from a clock that was ahead |

In the first three, the servers have the same bytes and hear the same in both cases. The difference is in the operator's head, so the operator has to say it, and at the moment when it takes effect.

## What was chosen

**Only an operator starts a history.** A blank disk only joins. `restore` stages data, and `recover` confirms it against running coordinators, after it has asked each what it holds. Founding takes a permit that lies beside the operator's config and on no server.

**The epoch is the record.** It is `generation << 32 | random`. A history is continued by itself, or by one of a later generation. Gateways, keepers, emptied coordinators and receipts all use that one comparison, in `internal/timeline`.

**A retired key's receipts count until the next epoch.** The entry that starts an epoch says how many keys were retired by then. No date is compared.

**A drill is a restore under new keys.** TLS and signatures then keep it apart, with no code of its own.

## The options

Only the chosen design was built. The others were weighed on paper.

| Option | Why not |
|---|---|
| A signed record with an id, a generation, a parent, the index of the fork and the first voters | No decision reads more than the id and the generation. It needs new formats for receipts, bucket folders, notes and links, and each needs a migration in mid-upgrade. One number fits all the old formats: a date is just an id in generation 0, so a pool of 0.5.0 has its timeline without any step, and its gateways order the new epochs rightly. |
| Confirm a restore by itself when all its coordinators are up and empty | It would have kept every restore script working. But a restore that was left behind then takes over when the others boot with their volumes unmounted. Release 0.5.0 prevented that by remembering that it had seen the pool work, which is the rule that was to go. Only `tidepool up` does this, since one person runs all its disks. |
| Any request with the first operator's token founds | The operator who repeats a set-up also runs `pool status`, so the bug would stay. |
| The permit as a suffix of that token, which the first command strips | Scripts that call the API themselves would have kept working. They would also have kept the permit for ever, in every copy of the token. |
| The permit in the founder's folder | An old copy of that folder is the very thing that founds again. |
| A receipt for a leader's random number and a log index | It would halt a pool that has lost nothing that a client saw, as [receipts.md](receipts.md) found for indexes. |

## What it costs

- A restore takes one more command. A set-up script that never runs a command with the operator's config must run one.
- A date ordered two restores even if nothing remembered the first. A generation needs some node to remember: a coordinator's note, or a gateway or keeper that is up during `recover`. If none does, both restores get the same generation. A gateway of the first then refuses the second, and a receipt halts it, until `pool new-epoch`. That costs time, and no data.
- A gateway that had followed a second pool used to go over to the older one. Without dates it cannot know which is older, so it keeps refusing, and its receipt halts the other.
- A pool of 0.5.0 does not know which keys were retired when its epoch began. A thief's forgeries count again until its next epoch, and can halt it once.

## What stays

[copy-from-before-growth-leads-alone](bugs/copy-from-before-growth-leads-alone.md) and [rollback-undoes-revocation](bugs/rollback-undoes-revocation.md) need no operator's act: a plain restart and a host that went back whole have the same bytes. Only state outside that host can tell. So `tally.v1`, `members.toml`, `added.toml` and the receipts that gateways and keepers keep all stay, with the protection that they gave. The estimate that this work would delete 1,000 lines had counted on deleting those.

Two dates are left near receipts, and neither orders histories. The receipt for a change names its entry in the audit log by index and time, which must both be equal. A client keeps the receipt of the job whose seal has the latest date, so after a seal from a fast clock it keeps later seals' receipts only until it asks about another job.

## Wrong guesses

- I kept the latest epoch in a coordinator's note, and let any sound disk write the note's group. The simulator broke that at seed 524, in its first 1,500. A disk from before a restore was put back, wrote its group beside the new epoch, and was emptied. Its coordinator then refused the real pool for good. Now a disk that is superseded leaves the note alone.
- I made `--replace-pool` forget the backup's coordinators. A gateway still remembered them, so `up` could not restore a pool whose ports had changed. Now `recover` still asks them, and the flag only excuses their silence. That is safer too.
- The permit goes through a gateway, and only a leader renewed certificates. A gateway that had expired before the first start could never pass it on. A founder that lacks only the permit now renews too.
- The simulator's agents signed an answer once, and so were shut out after a new epoch. Real agents sign each time that they send. No seed had ever raised the epoch.

## Tests

The pool simulator now draws growth, backups, unused restores and the loss of most disks, beside its wrong clocks and earlier disks. It runs the product's own survey, and fails if a group serves that the operator did not choose, or under an epoch that a gateway would refuse. `tidelab faults` has `growth`, `unused-restore`, `restore`, `wrong-clock` and `gateway-wrong-clock`. For the last two it changes the child's own copy of the vDSO, so the program under test is the released one.

| Run | Restores | Unused restores | Growths | Violations |
|---|---|---|---|---|
| `tidelab sim pool --seeds 6000` | 987 | 340 | 650 | 0 |
| The same with `--log-only --seeds 3000` | 520 | 197 | 329 | 0 |
| `tidelab faults --for 3m --agents 40 --analysts 3`, with `--only` these and a few other kinds: seeds 1 and 5 on three coordinators, and seed 9 on five | 8 | 10 | 8 | 0 |

Those are the runs after the last fix. Earlier ones found the note that is described above, [values on two of five disks](bugs/growth-thins-a-majority.md) after a growth, and a `recover` that waited for a coordinator which had just been removed. That last one took the former members from the restored store, whose last flush can be older than the log's last change of members.

The simulator notices each of three planted faults within 200 seeds: a restore that needs no confirmation, a survey that ignores silent coordinators, and an epoch that ignores the generations before it.

## Lines

| Part | Deleted | Added |
|---|---|---|
| The product, without generated code | 658 | 1,309 |
| Its tests | 228 | 614 |
| The simulator and the fault tester, before wrong clocks | 27 | 481 |

So the product grew, where the estimate was 1,000 lines deleted and 350 added. Rivals, presumed restores, drills and dated epochs went, and the two commands that replace them have to reach coordinators that serve no client: that is most of what came. What shrank is the number of rules. One comparison and one survey now decide.

`replica` then lost the store (`kv`, 873 lines), the full disk (`ballast`, 260) and the connections (`link`, 357) to packages that know nothing of Raft. Consensus and recovery stay together in its 5,759 lines, since they share one lock and most of the node's state.

## The rules in detail

These are the details behind [the manual](../docs/storage.md#recovery), as of release 0.8.0.

**The epoch** is one number that says which history the pool is on. It is made of a *generation* and a random part, and no clock goes into it. A new pool is in generation 0, and so is one from release 0.5.0 or earlier. Only you start the next generation, by confirming a restore or with `tidepool pool new-epoch`. That is your word that this history counts, and that whatever the earlier ones had beyond it is given up.

Every server notes the epoch beside its keys, and every [receipt](../docs/api.md#receipts) carries it. They all apply one rule:

| The pool's epoch, compared with the one that was seen | A server | A receipt |
|---|---|---|
| The same | works with it | halts the pool if that lacks what the receipt promises |
| Of a later generation | works with it | no longer counts |
| Any other | refuses it | halts the pool |

**Founding.** A coordinator with an empty disk only ever joins. `tidepool init` leaves a permit beside `operator.toml`, and the first command that uses that config spends it. The pool is founded then, if all its coordinators are up and empty, and no server that is up has noted an epoch. So a host that is set up afresh founds nothing.

**Restoring.** `tidepool restore` only puts data in place, and [ends the rights](../docs/security.md#revocation) that lost writes may have taken away. That coordinator admits nobody and serves nothing until you run `tidepool recover` on its host. This asks each coordinator that any server knows of what it holds, and goes on only if each is empty or is named in `--lost`. It always refuses while one of them leads a pool at work. The restored pool starts a generation later than any that those servers have seen, and serves once most of its coordinators have caught up. If one that you gave up comes back with data before then, the restore waits for `recover` again. Afterwards its leader keeps calling the old coordinators' addresses, in case they come back as a pool of their own.

**Two pools that meet.** Each halts, unless you have given up the very epoch that the other is in. A restore gives up its backup's epoch, and every epoch that `recover` hears of. `pool new-epoch` gives up those that have halted the pool. So a restore halts the pool that it replaced, and goes on. But if that pool has had a new epoch of which the restore knows nothing, both halt. Stop the one that you do not want, and run `tidepool pool new-epoch` on the other. No date takes part in this.

A gateway or keeper stops dialling the addresses that it has learnt once its `[coordinators]` are changed to a list with none of those.
