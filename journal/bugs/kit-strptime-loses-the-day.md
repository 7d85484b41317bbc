# The kit's strptime lost the day of the year

**Found by** a tester, a model.

**How it showed.** After `strptime(text, "%Y-%m-%d", &t)`, `tm_yday` and `tm_wday` were 0, so each storm fell on 1 January. `%F` and `%z` matched nothing.

**Cause.** WASI's library sets only the fields that it reads.

**Fix.** The kit has its own `strptime`. A conversion that it lacks, such as a week's number, fails the shard.

**What failed.** It first counted the days with `timegm`. A second tester showed a wrong day in a model that brings its own. It also hid a `strptime` in a model's own library, and failed the shard on `%4Y`. All three are mended.

**Cost.** A model must be built again, and gets a new hash. One that uses `%C`, `%U` or `%W` now fails, where it got a date that Linux may not give.

**Test.** `TestDatesAreReadAsOnLinux`, in `kit`, compares about 54,000 seeded dates in 18 formats with the native build.
