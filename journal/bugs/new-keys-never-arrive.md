# `replace-keys` finished though no node had the new key

**Found** by the tester of the operator's tools.

**How it showed.** The guide said to copy every host's folder again, and its only command for that makes a subfolder the second time. Both steps succeeded, the pool went on signing with the old key, and later seals failed against the published `keys.toml`.

**Cause.** The guide gave no command, `--finish` never asked the pool, and `doctor` showed no node's key.

**Fix.** The guide has the commands, which copy only the keys, and `packaging/check-guide` runs them. A coordinator notes which keys each node shows in its TLS handshake. `--finish` asks the leader, and is refused unless every coordinator, and every running gateway and keeper, has the new ones. `doctor`'s line `keys` warns until the second step has reached them all.

Dialling each host from the operator's machine was rejected: the coordinators' ports are closed to it, and the plan also lists retired hosts.

**Cost.** `--finish` needs a running pool of this release, and an operator's token. A gateway that is off meanwhile is not checked: the pool refuses it until it has the new keys.

**Test.** `TestAPoolsKeysAreReplacedInMidJob` in `internal/launch`, which now tries to finish before each restart.
