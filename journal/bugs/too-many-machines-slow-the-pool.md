# Too many machines slow the pool

**Found by** `tidelab bench overload --of work`. This bug is open.

**How it shows.** With three times the fleet that the servers can take, and blocks of one shard, the pool accepts 47 to 70% of the shards a second that it did. The aim is 90%. [The overload's entry](../overload.md#three-times-the-fleet) has the figures.

**Cause.** The budget of votes takes the idle time of the leader's lock to be worth 60,000 votes a second, whatever its last queue has shown. So each time that the gate opens, it sends several times what the servers can count.

**Test.** `TestKnownBug_too_many_machines_slow_the_pool`, in `internal/pool/dispatch`, is expected to fail.
