# Votes and tokens that a gateway cannot use

## The problem

Gateways face the internet, and the leader took their word for who an agent was and what it had said. Whoever controlled one could
attach any three workers and vote for them. Reading the protocol for this turned up three more ways to the same end:

- The gateway tells the agent the contract. With another seed in it, honest agents agree on a wrong value, or are caught for it.
- The gateway saw every invitation's secret, and could enrol its own keys under many owners.
- It saw operators' tokens, and the answers that hold new invitations and new tokens.

With the check of the MAC switched off, five of the seven forgeries in `internal/lab/fleet/forger_test.go` fail the test. Dropping and repeating were harmless already.

## Votes

The leader counts up to 265,000 votes a second on one thread, so a vote may cost it well under a microsecond more.
A new leader attaches 40,000 agents at once, and work resumes in 0.25 s, so an attach must stay cheap too.

| Option | For each vote | For each agent, on each new leader | Verdict |
|---|---|---|---|
| Sign each answer | one Ed25519 check, tens of microseconds | nothing | Would cut throughput about tenfold. Not built. |
| A key from static Diffie-Hellman between worker and pool | one HMAC | one X25519, about 2 s for the fleet | Lands on the fail-over. Not built. |
| The same key, kept in the ledger | one HMAC | nothing | A new command, and a migration for every enrolled worker. Not built. |
| **A key derived from the pool's secret, sent encrypted once** | one HMAC: **0.28 µs** | one HMAC | Costs **180 µs** when an agent's process starts. Chosen. |

The two bold figures are from `go test ./internal/wire -bench .`. The others are estimates from the primitives' known costs.

My first thought was that the agent must authenticate the pool's key, which a machine behind a reverse proxy with `web-pki` cannot do. It need not. A false key
only makes its answers fail, and a gateway can drop answers anyway. That left invitations and `membership.json` as they were.

The time-out is not in what the leader checks against the job, because an analyst can change it while shards run. An answer of "timed out" states the limit that
it passed, under the MAC, and one below the job's own counts as a returned lease.

I first dropped spooled answers from 0.2.0, which name no contract. The test that opens an old release's files failed, rightly. They now take the contract that the gateway
announces: a false one only voids them.

An invitation is proved by a MAC under the hash that the pool stores. So a stolen backup can now use open invitations, which it could not before. Encrypting the secret
to the pool would avoid that, but needs the authentic key that agents lack. A backup already holds the secret behind tickets and draws, and gateways are far more exposed.

## Tokens

| Option | Why not |
|---|---|
| Sign each request with the token | Leaves answers readable, and those hold new invitations. Needs nonces, or a gateway can replay "unban". |
| Encrypt each request to the pool's key | The same need for nonces, and a framing of our own for streamed backups. |
| A separate port on coordinators for operators | Operators would have to find the leader, and coordinators would have to be reachable. |
| **TLS inside TLS** | Chosen. It is 120 lines, and all of its cryptography is the standard library's. It costs two more round trips for each new connection. |

It was meant for operators. But a gateway that can change what `wait` prints gives an analyst a wrong answer too, so every config gets it.
A client never falls back to a bare request, since a gateway could always provoke that.

Bare requests still work, for browsers and scripts. Refusing an operator's would protect nothing: by then the gateway has read the token, and can open a tunnel of its own.

## What is left

A gateway still says which agents are present and what platform they claim. In league with plotters, it can hide honest agents from the draw. Several gateways under separate control dilute that, and a vouched vote on every block ends it.

## The losers' code

Commit 3b59861 takes a gateway's word, and 47b435e drops the spooled answers of 0.2.0. The other options for tokens were never committed.

## The scheme as built

Each worker has a vote key, which any leader can derive from the pool's secret. When an agent starts, it asks for its key with a request that it signs,
and the leader sends the key encrypted for that agent alone (HPKE, RFC 9180). Each answer then carries an HMAC-SHA-256 of the contract that the agent ran,
the block, the lease's ticket and the answer itself. The leader counts no answer without it, and checks each value that it keeps against that answer's hash.

A wrong MAC is held against nobody. The agent is told, drops what it had from that gateway, and tries another.

An agent never sends its invitation. It sends a MAC of its own public key under the hash of the invitation's secret, which admits that one key.
