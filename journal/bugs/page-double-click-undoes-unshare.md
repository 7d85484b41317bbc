# On the page, a second click on "Share" undid a later "Stop sharing"

**Found by** the tester of [the fix for a late change](page-late-share-undoes-unshare.md), a model.

**How it showed.** The analyst clicked "Share" twice, and the second request was held up for 5 s. "Stop sharing" was confirmed meanwhile. Then the job was shared again, in silence.

**Cause.** A click waited for a copy of the change before it, and was stored nowhere. Once the first request had its answer, a third click saw nothing to wait for.

**Fix.** Clicks queue for one lock of the browser, which all tabs share, and each holds it until it has its answer or gives up. So the page no longer repeats a change or reads a clock: it only withdraws one.

**Cost.** A click waits for those before it, up to 10 s for each request that gets no answer.

**Test.** `TestAClickThatWaitsItsTurnIsNotOvertaken`, and `scenarios/page-double-click-undoes-unshare.py`.
