# A restore revived revoked tokens

**Found by** a tester, a model, on release 0.6.0.

**How it showed.** A restore brought back the tokens that were revoked since the backup, and lifted the later bans.

**Cause.** A revocation was only an entry of the ledger.

**Fix.** Gateways and keepers keep the pool's signed list of ended tokens, revoked invitations and gateways, and banned machines, in `revoked.v1`. The list names an entry of the audit log. A leader of a later epoch that lacks this entry repeats what the list has, and a gateway waits for that before it passes on any request. A replaced token gives way to its successor. If no operator would be left, the later ones are added. The answer to a revocation waits until the running gateways and keepers have stored it.

| Option | Why not, or why |
|---|---|
| `recover` collects the lists | It misses a gateway that is down then, and `pool new-epoch`. |
| List the tokens that count | After two restores from different backups, an old list would end a newer token. |
| An unsigned list | The thief of a gateway could ban every machine. |
| **A signed list of what has ended, shown to each leader** | Chosen. An ended token never returns, so lists can come in any order. |

**Cost.** A revocation or ban takes a few hundredths of a second longer, or 1.5 s if a gateway has just stopped. A gateway that returned late [could repeat a ban that had been lifted](late-gateway-undoes-an-unban.md). A list under a retired key does not count. [Stamps](../token-stamps.md) have since replaced the ended tokens and the test of the epoch.

**Tests.** `TestARestoreBringsBackNothingThatAGatewayKnowsToBeRevoked` and `TestAGatewayThatWasOffUndoesNoLaterPardon` in `internal/node`, and `FuzzOnlyAKeyThatCountsCanSignRevocations` in `internal/api`.
