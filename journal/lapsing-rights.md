# Which rights a restored pool keeps

**The problem.** A restore takes the ledger back, and with it every revocation since the backup. [Stamped lists](token-stamps.md) on gateways and keepers repeated those. That left three holes, each of which real processes showed. With no surviving list, old tokens worked again. A wrong clock let an old pardon outrank a later ban. And the lists knew nothing of shares, so any restore undid a `job unshare`. They did not know of `worker unvouch` either.

All three have one cause: the restored pool guessed that a right had lasted unless it heard otherwise.

| Option | Why not, or why |
|---|---|
| List shares and vouching too | The list would grow with the jobs, and it still dies with the gateways. |
| Keep a copy of the list in the bucket, or beside the operator's config | That narrows the first hole. A bucket is optional, and the copy can be old. |
| End the rights only if the restore may have lost writes | Nothing in a set of folders shows that no later one existed. |
| **End them all** | Chosen. It needs no witness and no clock. |

## The rules

1. A restore's first log entry ends every token, open invitation and share, and gives one new operator a token. It goes under any version of the rules, so it holds for every earlier release's backup. A coordinator that does not know the entry stops.
2. Machines stay joined, since inviting 40,000 again would take weeks. Vouching, groups and lifted bans are noted as unconfirmed. A machine whose ban had been lifted is shut out, but its votes stand, so no seal is checked again for it.
3. A new epoch that ends a halt also gives writes up, so it does the same to shares and machines.
4. Lists remain for bans, gateways and rollbacks, and only take rights away. A list from lost writes ends every token that it lacks. It spares a token or a pardon that was granted in a later generation than its own, of which it cannot have known.

Rule 1 alone closes the first and third holes, and rule 2 or rule 4 the second.

The leader no longer compares stamps, works them out from the audit log, or installs a list's tokens and operators. The ledger still writes stamps under version 6 of the rules, in `stamps.go`, because coordinators compare their states during an upgrade. What is left of the lists is one file in each of the ledger, the API and the witness, and they share only a type. So it got no package of its own.

## Cost

- After each restore, 60 analysts need new configs, and share their jobs again. A machine that joined after the backup needs a new invitation, where it used to come back by itself.
- After a rollback past a token's replacement, neither token works. If that was the only operator's, the pool must be restored from its folders.
- Going back to a pool from before a restore that its gateways have followed ends its analysts' tokens.
- A halted pool gives nobody a token, since the list would end it at once.
- What is granted under version 6 of the rules has no epoch. So a gateway that returns late, with a list from lost writes, can end it once.
- Ending the rights reads every job and machine once.

A ban since the backup of a machine that had never been banned, and a gateway's revocation, still rest on a surviving list or on the operator. The restore could end those only by shutting out every machine and replacing the keys.

## Wrong guesses

The first plan kept the hashes of ended tokens. It cannot know those that an earlier release ended, whereas a list of the valid ones can.

The first rule noted a pardon only for a banned machine, as stamps had. The random test then found a late list that banned a machine after an operator had let it in.

**Tests.** `TestNoOrderOfRestoresBringsBackARightThatWasTakenAway`, in `internal/pool/ledger`, draws 60 histories of grants, removals, restores, rollbacks and late lists, on a clock that jumps. It passed with 600. `scenarios/restore-undoes-an-unshare.py` follows the operator's guide on real processes.
