# Stolen gateway key poses as pool

Part of this bug is a limit.

**Found by** a reviewer, a model, in reading [an earlier record](../authentication.md).

**How it shows.** A revoked gateway's key can pose as the pool for up to 90 days, and read the token of a client with no `coordinator_pin`.

**Cause.** Only coordinators know which gateways are revoked, and a certificate lasts 90 days.

**Fixed so far.** A config file with no `coordinator_pin` takes its `ca_pin` for that, unless it is `web-pki`. Its commands then use a tunnel, which costs two more round trips. `TestAConfigFileWithOnePinShowsGatewaysNoToken` shows it.

**What stays.** A browser, curl or a script checks no list of the pool's, so only [new keys](../../docs/operating.md#replace-the-keys) shut the thief out. Certificates of a few days would shorten that time, but refuse every client whose clock is so far ahead, where 89 days are promised.

**What was tried.** A gateway need not hold a key that such clients accept. In `internal/pki/keyless_test.go` the leader keeps the only key whose certificate names a host, and signs each handshake of a gateway that it has not revoked. No request or file passes through the leader. That shuts the thief out, and is cheap for a script:

| | The gateway's own key | The leader signs |
|---|---|---|
| A revoked key answers a script | yes | no |
| A sound gateway without a leader answers it with 503 | yes | no, the handshake fails |
| Calls to the leader for each new connection | 0 | 1 |
| A new connection and its request, over loopback | 2.7 ms | 4.2 ms |

Those are the worst of three runs of `go test ./internal/pki -bench ScriptsConnection`, on three busy cores.

**Why no design removes it.** A thief and a sound gateway that is cut off have the same keys and certificates, and hear the same from the coordinators: nothing that helps. A client that asks nobody else must accept both, or neither. The manual promises that a gateway without a leader answers 503 with the reason, to curl, to `/readyz` and through a reverse proxy, for as long as the outage lasts. So every design either keeps the thief or ends that promise.

| Design | A thief has | What it breaks |
|---|---|---|
| The leader signs each handshake | no time | Without a leader, a browser or script gets a failed handshake, and a command behind a proxy gets 502 in place of the reason. The manual's proxy checks the gateway's name, and opens a connection for each request. So the leader would sign for each of its agents' connections and downloads: 40,000 in the minute of a morning, before any file. |
| The gateway passes such connections to the leader unopened | no time | The same, and the leader carries all bytes of the agents behind a proxy or an office's cache. Those connections end with each change of leader. |
| Certificates of one day | one day | A client whose clock is a day ahead, where 89 are promised, and every answer after a day without a leader |
| A list of revoked certificates, or a stapled proof | 90 days | Nothing, but curl and Python check neither unless they are told to. |
| Serve the API only through a tunnel | no time | Every script that follows the manual. One can [choose that](../../docs/api.md) today, with `tidepool web`. |

**Test.** `scenarios/known-bug-stolen-gateway-key-poses-as-pool.py` is expected to fail. `TestAScriptRefusesARevokedGatewayOnlyIfItRefusesOneWithoutALeader` plays out both sides.
