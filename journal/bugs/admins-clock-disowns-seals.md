# A wrong clock on the admin host made `keys.toml` refuse sound exports

**Found by** a tester of the operator's tools, a model.

**How it showed.** The keys were replaced on a host whose clock was three minutes ahead. `--pool-keys` then refused the jobs that the new key had sealed in those minutes. With the clock behind, it refused the old key's last seals.

**Cause.** The admin host's clock dated the keys' periods, and the leader's clock the seals.

**Fix.** `replace-keys --finish` takes the end of the old key from the pool: its time, or the date of its last seal with that key if that is later. It moves the new key's start back to the pool's clock, and to its first seal. Dropping the start from the check would have been simpler, but would let a thief of a key date a seal before the key existed.

**Cost.** `GET /pool/keys` reads every seal. The ledger [keeps the dates](deleted-seal-misses-its-keys-period.md) of deleted ones.

**Test.** `TestTheKeysPeriodsCoverTheSealsWhateverTheAdminHostsClock`, and `scenarios/admins-clock-disowns-seals.py`.
