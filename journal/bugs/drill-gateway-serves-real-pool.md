# A restore drill's gateway served the real pool

**Found by** a tester of the operator's tools, a model, on this release's code. The guards against [a second founding](first-coordinator-founds-again.md) caused it.

**How it showed.** For a drill, the operator copied two hosts' folders and put other addresses in their `node.toml`. The gateway followed the real leader all the same, and `job delete` in the drill deleted a real job.

**Cause.** `add-host` wrote `added.toml` into every host's folder, and gateways and keepers dialled what it listed.

**Fix.** Only coordinators get that file. Gateways and keepers go by `node.toml`, and by what its coordinators tell them.

**Cost.** A gateway that is set up afresh after all its listed coordinators have gone needs its `node.toml` edited, as in 0.4.0.

**Test.** `TestACopyOfAGatewaysFolderKeepsToItsOwnSettings`.
