# Gateways refuse a restore onto new hosts if the old pool still led

**Found by** the tester of [the rule that keeps drills apart](bug-paused-gateway-follows-drill.md), which caused it.

**How it showed.** A gateway was restarted with the new list while the old coordinators ran. It then refused the restored pool as a drill, until `founded.v1` was deleted, as its message says.

**Cause.** It still dials the addresses that it has learnt, follows the old leader, and notes the new list as the one under which it was led.

**Open.** No fix has been tried. It should note that only if the leader is on the list. The rule stays, since without it a drill hides confirmed jobs.

**Test.** `bugs/restore-in-the-guides-order-is-refused.py`, which is expected to fail.
