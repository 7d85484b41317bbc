# The page's cookie went to other ports

[Earlier work](../whose-report.md) noted this. A browser sent the cookie of `tidepool web` to any server on that host, which could then use the page's rights.

**Cause.** Cookies ignore ports.

**Fix.** They do heed paths. `tidepool web` sets each of the page's cookies for a folder with a random name, and the page keeps that name in its local storage, which does heed ports. A saved link lacks the folder, so the page that asks to sign in moves on to it. A script that signs in by itself gets its cookie as before, and so does a page that is opened at a gateway.

**Cost.** Links that the page shows are longer.

**Test.** `TestNoOtherServerOnTheMachineIsSentThePagesCookie` in `internal/api`, in a real browser.
