# The API took keys that the commands refuse

A tester, a model, found this in 0.6.0. A stray `Shards = 2` overrode `shards = 4`, and `shards = 2e1` was refused.

**Cause.** Package `json` matches names in any case. `submit.py` sent the count as 20.0.

**Fix.** The API refuses a field's name in another case. The example sends whole numbers as integers.

**Test.** `TestARequestThatCouldBeMisreadIsRefused`.
