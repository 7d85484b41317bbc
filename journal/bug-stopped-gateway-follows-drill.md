# A gateway that was off during a replacement follows a drill

**Found by** the tester of [the rule that keeps drills apart](bug-paused-gateway-follows-drill.md).

**How it showed.** A spare gateway was stopped, a coordinator was replaced, and a drill ran at the old one's address. In 11 of 16 starts the spare served the drill. An analyst's receipt from there then halted the real pool.

**Cause.** Its noted roster still has the retired address, so the drill is no stranger to it. Nothing asks whether the roster's other addresses answer for another pool.

**Open.** No fix has been tried. Rules about addresses have now failed three times. A restore could instead need a word that the operator gives each gateway.

**Test.** `bugs/stopped-gateway-follows-drill.py`, which is expected to fail.
