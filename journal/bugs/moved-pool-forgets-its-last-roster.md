# A moved pool forgot its last change of members

**Found by** a developer, a model, who ran `TestAMovedPoolDoesNotWaitForRetiredHosts` over and over on crowded cores. It failed once.

**How it showed.** A coordinator was added and retired, and the pool was then stopped and moved. All three copies waited for the retired host for good, and said that they knew nothing of it.

**Cause.** A starting member took its roster from its store. A change of roster starts a flush, but not while another is under way, so the store can lack it until the next. A sound member then applies its log and catches up. A copy applies nothing until it counts as moved, and decided that by the old roster.

**Fix.** A copy also learns the roster of the entries that its log knows to be committed. It read those already, for its history.

**Test.** The same test now holds flushes back before the last retirement, and fails without the fix.
