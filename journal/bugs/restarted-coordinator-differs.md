# A restarted coordinator made other records of the same log

**Found by** a tester, a model. After a plain restart beside a disputed job, and some bans, a coordinator with a sound disk was declared faulty.

**Cause.** A disputed job never rests, so a start reads its pages, and took all its voters for ones that the index lacked. An eviction then dropped their first pages. The job's next save stored page 0 for each voter, on that coordinator alone, and a ban copied that into the job's record. The index was in no digest.

**Fix.** A start saves each such job at once, so its entries are written afresh from its pages before any eviction. That also mends a store that 0.6.0 has spoilt, under any rules. Such a store may keep entries of a disputed job whose votes have gone since. Only a recall could make a rule use those, and version 6 refuses that recall.
From version 6 on, each digest has the two things in the index that no record has: the total of sealed jobs' blocks, and the voters of one job.

**Not chosen.** To build the whole index again would read every job and page of a large pool at its first start.

**Cost.** A start writes the voters of each disputed job again. A digest reads up to 20 more keys.

**Tests.** `TestLives`, `TestAStartMendsTheVotersOfADisputedJob` and `TestTheDigestShowsSpoiltVoters`.
