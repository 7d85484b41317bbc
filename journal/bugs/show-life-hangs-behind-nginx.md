# A sign of life left a connection dead behind nginx

**Found by** a tester, a model.

**How it showed.** Through the guide's nginx, `curl` made a long call with `Tidepool-Show-Life: yes`. The next request on that connection got no answer.

**Cause.** nginx 1.22 takes the interim 102 for the answer, passes on all that follows until the gateway hangs up, and meanwhile reads no request.

**Fix.** A gateway that has sent 102 answers with `Connection: close`. Dropping the header in nginx would have left running proxies broken, and clients with no sign of life.

**Cost.** One more TLS handshake after such a call. Calls in a tunnel are not affected.

**Test.** `TestSignsOfLifeLeaveNoDeadConnectionBehindTheGuidesProxy`, in `internal/api`. Its first form only made the second request, and passed without the fix, since the gateway closes an idle connection after two minutes.
