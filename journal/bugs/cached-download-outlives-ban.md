# A cache's download and a ban

Earlier work on the project listed this: a download through `/cached/` that was under way went on after a ban.

**Cause.** The download was tied to its request, and not to the secret that a ban replaces.

**Fix.** None was needed. 3d2bb26, which is in 0.4.0, ends such a download when its listing is dropped. The list of known bugs had not been brought up to date.

**Cost.** None.

**Test.** `TestACachesDownloadEndsWithItsSecret` in `internal/gateway`, which fails when that line of `gateway/cached.go` is taken out.
