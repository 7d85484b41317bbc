# An agent ran a battery flat

**Found by** a tester, a model, who played an office's administrator.

**How it showed.** The agent went on working while the battery drained, if its terms allowed work on battery, or if a charger was plugged in that could not keep up.

**Cause.** It read only whether a charger was online, and never the charge.

**Fix.** Whatever the terms, it rests once the charge is under 30% and the machine is unplugged or the charge has fallen. It goes on at 35%. Resting at any low charge would idle a laptop with a dead battery for ever, and believing "Discharging" would idle those whose full batteries say so.

**Not known.** No real battery was read. The tests use made-up files of Linux and a made-up report of macOS.

**Test.** `TestWorkNeverRunsABatteryFlat`.
