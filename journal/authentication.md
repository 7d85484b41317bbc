# Who trusts whom

Since changed: a gateway can no longer vote or read a token ([proof-of-votes](proof-of-votes.md)), and keys can be replaced ([replacing-keys](replacing-keys.md)).

Agents are installed once, on machines that nobody tends, with clocks that may be wrong. BOINC's clients once stopped when a
certificate in their bundle expired. Nodes must come back alone after any absence. Nothing here was a matter of speed, but for one
figure from the starting design's trials: a core checks 25,000 Ed25519 signatures a second, fewer than the answers that a
gateway passes. So an agent proves its key once for each connection, and signs no message.

## What a client trusts

| Option | Why not |
|---|---|
| The system's authorities | A pool would need a public name and certificate before it could start, even on a laptop. Kept as `web-pki`, for reverse proxies. |
| The pin or the system's authorities, whichever passes | An employer's intercepting proxy would silently pass too. |
| The CA's certificate | It expires, or is replaced, and every agent must be reinstalled. |
| **The hash of the CA's public key** | It cannot be changed. We accept that: a leaked key means a new pool. |

## Clocks

Certificates of a day or a week were the first plan. A laptop whose clock jumps a month ahead would find them all expired, and ignoring
the date is no answer. So they last 90 days and renew daily, which leaves 89 days of slack. A first day is not checked: a certificate
cannot be shown before it exists, so that check could only ever catch a wrong clock. Session tickets are off, because a resumed session
shows the certificate of its first handshake.

## Renewal after expiry

A gateway that was off for four months has only an expired certificate. A second, lasting credential for renewals would be the same
secret under another name. So the handshake admits any certificate of the pool, each path checks role and date, and renewal alone
forgives the date. Expiry then stops no thief, so revocation is in the ledger, and only a leader renews, after a linearizable read:
a coordinator with an emptied disk would not know of it. Coordinators hold the CA's key and sign their own certificates in memory.
Keeping that key off them would need a signer that is always up, and they already hold the key that signs results.

## The proxy must not lend its certificate

A gateway forwards strangers' requests over its own mutual TLS, to the listener that also serves its link and its renewal. A list of
paths to forward, or a prefix, is only as good as the agreement of two parsers on `..` and `%2e`. Instead the gateway sets a header last,
and the coordinator gives a marked request to the API whatever its path.

## The limit

The gateway checks agents' keys, so whoever holds a gateway can vote as any agent. Signing each answer would close that, at a check for
each vote on the leader. It would not stop the same gateway from taking an operator's token as it passes. So gateways are trusted, the
security page says so, and replay is the backstop.
