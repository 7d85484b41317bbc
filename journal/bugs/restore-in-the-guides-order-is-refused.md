# Gateways refused a restore onto new hosts if the old pool still led

**Found by** the tester of [the rule that kept drills apart](paused-gateway-follows-drill.md), which caused it.

**How it showed.** A gateway was restarted with the new list while the old coordinators ran. It then refused the restored pool as a drill, until `founded.v1` was deleted, as its message says.

**Cause.** It took a change of its list for the operator's word that a restore was real. But it still followed the old leader after that change, and so took the word as spent.

**Fix.** That rule is deleted. [The word is now `--replace-pool`](emptied-coordinator-joins-drill.md), and belongs to the restore, so the order of restarts does not matter.

**Test.** `TestGatewaysFollowARestoreOnNewHostsThatTheyListedWhileThePoolRan`, in `internal/node`. The tester's script is in `scenarios/`, with that flag.
