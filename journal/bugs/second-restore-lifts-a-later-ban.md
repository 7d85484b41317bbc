# A second restore lifted a later ban

**Found by** a tester, a model. [The bans' stamps](late-gateway-undoes-an-unban.md) caused it, and no release has it.

**How it showed.** A machine was banned, let in and banned again, with a backup of each of the first two states. After both were restored in turn, it was let in.

**Cause.** Only a change got a stamp. The first restore had the machine banned already, so it kept the first ban's stamp, and its list replaced the gateway's. The second restore's pardon outranked that.

**Fix.** Every ban is stamped, even of a banned machine, and a later ban is repeated over an earlier one. The new test also showed that a ban with a stamp could not be repeated under earlier rules. It now goes without one until the rules are raised.

**Cost.** The audit log can show a repeated ban of a machine that was banned already.

**Test.** `TestNoOrderOfRestoresLiftsTheLastBan`, in `internal/pool/ledger`, draws 100 histories.
