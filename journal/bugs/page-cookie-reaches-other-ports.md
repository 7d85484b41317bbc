# Page cookie reaches other ports

**Found by** a reviewer, a model, in reading [an earlier record](web-cookie-reaches-other-ports.md).

**How it shows.** The cookie of a web page that is opened at a gateway goes to every server on that host.

**Cause.** Cookies ignore ports, and only `tidepool web` gives its cookie a random path.

**Fix.** The API gives the page's cookie a random folder too, with the code that `tidepool web` uses (`internal/web/folder`).

**Cost.** Links that the page shows at a gateway are longer. A proxy in front of it must pass on paths that start with `/session-`.

**Test.** `TestThePagesCookieHasAFolderOfItsOwnAtAGatewayToo`, in `internal/api`.
