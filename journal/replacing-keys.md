# Replacing a pool's keys

## The problem

Every agent, config file and invitation pins the CA's key, and every export names the signing key. If either leaked, or a coordinator was retired
without wiping it, the only remedy was a new pool and 40,000 new invitations. A laptop may also be off for the whole of a change.

## Getting new keys to the coordinators

| Option | Verdict |
|---|---|
| Put them in the log | One command, but then every backup can sign seals. Not built. |
| The leader makes them, and sends them to its peers | That link is guarded by the key that has leaked. The operator's `pool` folder, which a restore needs, would go stale. Not built. |
| **The operator makes them, and copies the folders as at first** | Chosen. It costs two rolling restarts, and needs nothing of the ledger. |

Whether the old key still counts is in those files too. In the ledger it would save the second restart, but a coordinator with an emptied disk would then
trust a thief until it had caught up, possibly from that thief.

## Getting the new pin to agents

The old CA key signs the new one, and nodes show the whole chain. Any pin that the pool ever had leads to the current key, so nothing is sent to agents, and no invitation goes stale.

My first design moved a client's pin as soon as it saw a new key. Walking through a rolling restart showed the fault: after one call to a restarted leader, a client
would refuse an older node that was elected next, and say that it was another pool. The pin may move only once every node has the new key.

That needed a flag that a thief cannot strip. A certificate extension would do, but the chain's shape already says it, and TLS 1.3 signs that: the new
key's self-signed certificate is shown only after the second step. One rule, "the first self-signed certificate is the root", then gives both whom a node trusts and where a client's pin moves.

While both keys count, a gateway's daily renewal would have let a thief trade a certificate from the old key for one from the new. Renewal now needs the current key's signature.

## Regulators

A signed chain of signing keys looked natural, and is worthless forwards: whoever steals a key can sign a successor. A regulator already gets the pool's key from
its operator by another route, so `keys.toml` comes the same way, unsigned, with each key's dates.

I missed that `check-seal` wanted its answer signed by the export's own key, which a pool no longer has after a change. My first mend trusted any answer
that came through a tunnel, and an existing test caught it: an export that was signed again by a stranger would "stand". The answer now lists the pool's keys.

## What it does not do

An agent that has not connected since the change still trusts the old key. No design can help that without a second root of trust, which could leak in its turn.

## The losers' code

Neither the pin that moved at once, nor the mend that trusted any answer through a tunnel, nor a chain of signing keys was ever committed.
