# The error of the cells missed the common floods

**Found** on a made-up lagoon, whose study stated 0.4% where smaller cells moved the loss by 1.4%.

**Cause.** The check [took the 10-, 50- and 500-year floods](../flood-shared-work.md#before-the-years). On a low coast, most of the loss comes from commoner ones. Those must pass the inlet, which the cells resolve badly, while the 10-year flood tops the dunes and hardly feels it.
The three floods also moved opposite ways, and were set against each other.

**Fix.** It takes the 2-, 10- and 100-year floods, and adds up the sizes of their changes. Those still start at once and look at no building. Full mode starts the 1,000-year flood with them. In fast mode that would cost as much as eight of its floods, so it follows only if over 30% of the loss lies nearest to it.
Choosing all three by the loss, as 0.5.0 did, would wait for the ladder, and a new value for a building could solve them again.

| Lagoon | Moves on cells a third of the size | Stated before | Now |
|---|---|---|---|
| 4 | 0.41% | 0.09% | 0.69% |
| 6 | 1.05% | 0.35% | 1.68% |

The old rule covered the other 14 of those 16 lagoons. The new one covers all, and 16 more that were made afterwards, of which half have higher shores. The closest states 3.5% for 3.1%, and the widest 7.3% for 0.3%. I did not try its two changes apart.

**Tests.** `TestTheErrorOfTheCellsIsMeasuredWhereCommonFloodsMakeTheLoss` and `TestTheErrorOfTheCellsIsMeasuredWhereRareFloodsMakeTheLoss`.
