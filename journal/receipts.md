# Receipts: noticing a rollback that no coordinator can see

Epochs were dates when this was written. [timeline.md](timeline.md) has what replaced that.

## The problem

Coordinators find an old disk by comparing notes. That fails when a majority goes back in time together, as when
their virtual machines are reverted to last night's snapshots. Every disk is then consistent with every other, and
the pool would carry on without jobs that it had acknowledged. `TestAReceiptHaltsAPoolThatWasRolledBack` does this
to a real pool, by writing the old bytes back into the same files: it starts without complaint, and answers a client
that has no receipt. The only witnesses are the clients.

## The options

| What a client shows | Verdict |
|---|---|
| The highest log index that it has seen | The index grows again after a rollback, with each vote, so the evidence soon fades. It also tells an analyst how busy the others are. |
| A job's id and progress, unsigned | Any analyst could halt the pool by naming a job that never was. |
| The same, with an HMAC under the ledger's secret | Cheap, but that secret is part of what rolls back. A pool that went back past a restore would take the newer receipts for forgeries. |
| **The same, signed with the pool's Ed25519 key** | The key lives outside the data folder. Chosen. |

Only the last was built. Signing takes 35 to 39 µs and checking 85 to 92 µs (`go test ./internal/api -bench Receipt`,
three runs, on a shared machine under a load average above 100), both outside the ledger's lock. A whole `status`
through a gateway and three coordinators took 1.9 ms at the median, so a cache of checked receipts would not pay.

Job ids are random, so a rolled-back pool cannot make a lost id again and hide the loss.

## Traps

- **Epochs that count up**, as they first did. Restore one backup twice, and both pools are in epoch 2. A receipt from the first would
  halt the second, although an operator had already accepted that loss. An epoch is now the larger of the last plus one
  and the date in seconds. That also makes a receipt from a *later* epoch sure evidence, which one `new-epoch` answers.
- **Checking the token first.** A rollback can take the witness's account too, and the witness would get only
  "wrong token". The receipt is checked first. It needs no token to be believed, and a rate limit bounds the cost.
- **Deleting a job outright.** Its receipt would then look like a loss. A deleted job keeps its id.

## What it does not catch

A client keeps only its last receipt, so it can miss a rollback that spared that job. Lost votes that have been cast
again by the time it asks go unseen, and do no harm. Settings, accounts and bans have no receipts.

## Who keeps them now

Gateways and keepers keep the receipt of the pool's newest change. A gateway shows it to each new leader before it passes on any request or agent.

A halted pool refuses an operator too, if a gateway or keeper shows that the lost writes ended their token. Any other operator can accept the loss, and until then nobody can be given a new token. The halted pool repeats the revocations and bans that its gateways and keepers have kept. Receipts outlive [new keys](../docs/operating.md#replace-the-keys). Those of a retired key count only from a gateway, a keeper or the holder of an account, and only until the next epoch.

## Two changes in one second

A change's receipt names its entry in the audit log by index and second. A test once rolled a pool back and started it again within one second, and the pool logged another entry at that index. The receipt passed, and the pool did not halt.

| Option | Verdict |
|---|---|
| Put the entry's hash in the receipt | It needs a new format, which a coordinator of 0.7.0 would ignore in a mixed pool. |
| Date changes a second ahead after a start | Two starts in one second would still share a date. |
| **A coordinator with a store waits for the next second before it opens it** | Chosen. It costs half a second on average, at each start but the first. |
