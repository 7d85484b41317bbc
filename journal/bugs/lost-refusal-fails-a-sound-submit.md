# A sound `submit` failed because its first refusal was lost

**Found by** a tester of the core, a model, on this release's code. The fix for [late retries](late-retry-undoes-unshare.md) caused it.

**How it showed.** The answer "upload the files first" was lost, and another `submit` uploaded them meanwhile. The repeat was told that an earlier try had been refused, and the command ended there.

**Cause.** A refusal closes a request's id, as it must. The client never tried a new one.

**Fix.** That answer has `spent_id`, and the client sends the request again with a new id. No earlier try can take effect any more, so that is safe.

**Cost.** One more field in that answer.

**Test.** `TestAChangeWhoseLostRefusalNoLongerHoldsIsSentAnew`.
