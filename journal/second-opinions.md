# A follower confirms what the leader shows

[Samples](comparing-states.md) find a leader whose state differs only after it [has answered](bugs/differing-coordinator-answers.md).

| Option | Outcome |
|---|---|
| Log a digest for each read | Built earlier, and dropped. A `status` took 9.4 ms for 2.6, and each read was a synced write. |
| Keep a checksum beside each record | Not built. It misses a flip during a command, which the next checksum covers up. |
| Have clients compare two coordinators' answers | Not built. Followers serve no reads, and a browser would compare nothing. |
| Ask a follower for its present record | Not built. A running job changes many times a second, so two sound records would seldom be equal. |
| **Ask a follower what it had at the leader's entry** | Chosen. It writes nothing. |

Each ledger notes a *gist* for each job and set that a command has changed: a hash of a dozen numbers. It keeps the last 4,096 in a ring, in memory only. A map by job came first, and broke two tests of the memory that an ended job takes.
A job that has not changed since is judged as it is. A follower that cannot tell, as just after its restart, objects to nothing.
All that is in a gist is in the digests too, so a contradiction is a real difference, and the next digest settles it.
