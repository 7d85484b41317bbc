# Over HTTP/1.0 a cut download looked whole

The tester of the clients found this. The leader was killed during `curl --http1.0`, which exited 0 with a tenth of the rows.

**Cause.** Only a missing last chunk marked a download as broken, and HTTP/1.0 has no chunks.

**Fix.** JSON answers, and downloads of up to 64 KiB, now state their length. The API, the gateway and `tidepool web` each refuse any other answer to HTTP/1.0 with 505. Resetting the connection lost, since a gateway that is killed closes it cleanly.

**Cost.** A client or a reverse proxy that speaks only HTTP/1.0 cannot fetch large files.

**Test.** `TestOverHTTP10AnAnswerHasALengthOrIsRefused` in `internal/api`.
