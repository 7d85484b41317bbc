# Page cookie reaches other ports

This bug is open, and no fix has been tried here.

**Found by** a reviewer, a model, in reading [an earlier record](bug-web-cookie-reaches-other-ports.md).

**How it shows.** The cookie of a web page that is opened at a gateway goes to every server on that host.

**Cause.** Cookies ignore ports, and only `tidepool web` gives its cookie a random path.

**A fix to try.** Give it a random path at a gateway too.

**Test.** `scenarios/known-bug-page-cookie-reaches-other-ports.py` is expected to fail.
