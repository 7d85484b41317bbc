# Telling a flood that makes no sense

## The problem

An outflow on the bank, levels read after two hours, and a resampled terrain gave losses of $164, $0.54 and $31.8 million for $3.5 million, in silence.

My first guess was that the water balance would show all three. It shows only the second. A dammed river balances to a millionth and settles perfectly, and so does a misplaced outflow, given time.
A limit on the loss, or on the share of wet buildings, would refuse a study of one building, or of a town that really floods.

## Dams, from the terrain alone

Grow a region from the outflow, always into its lowest neighbour, until it meets the inflow. The way back is the river's lowest route, and each rise along it holds a pond.

| Muncie's terrain | Loss | Deepest pond |
|---|---|---|
| As shipped; and with cells of 40 ft | $2.3 million; $2.2 million | 6.1 ft; 6.5 ft |
| 160 ft cells, by mean or by either of two corners | $31 to $41 million | 13.7 to 17.8 ft |
| 80 ft cells, by the highest of four fine ones | $13.7 million | 13.6 ft |
| The outflow two or four cells off | $84 to $145 million | 13.5 to 24.8 ft |
| The outflow one cell off | $10.2 million | 6.1 ft, but 2.9 ft against the closed edge |
| 80 ft cells, by the mean of four fine ones | $6.4 million | 7.2 ft |
| Smoothed over 3 × 3 cells | $20.9 million | 5.5 ft |

The limit is 10 ft there, and grows with the river. A lake or a scour hole is deep too, so a dam must also have a drop beyond it. None of 40 made-up valleys was refused.

The last two rows pass. Their channel is open, only too shallow, and nothing in the study's files contradicts it. The docs say so, and `flood solve` is the remedy.

## Settling

| Hours | Loss, against 12 hours | Inflow still going into storage at 7,000, 10,000, 16,000 and 25,000 cfs |
|---|---|---|
| 2 | −81% | 31, 35, 37 and 40% |
| 4 | −14% | 1.7, 2.7, 5.9 and 14% |
| 6 | −2% | 0.8, 0.2, 1.1 and 7.9% |
| 12 | | 0.3, 0, 0 and 1.3% |

Refusing any unsettled flood would refuse Muncie itself, whose rarest floods are still filling the land behind a levee. So each flood counts by its chance, among the wettest fifth of years, and the limit is 2%.
Running on past `duration_hours` would never refuse, but would overrule the analyst in silence.

## The sea's first level

At Charleston one gauge was dry, and the flooded area 3% short. The grid's edge cuts the Stono River off from the sea. SFINCS starts every low cell wet, and I had started only those that the sea reaches, so that a town behind a dike stays dry.
Either default is silently wrong somewhere, and no rule on the terrain tells a river from a polder. So a study that has such cells must say which they are.

## Where the extra floods go

They used to go where the buildings' depths bent most, so one building's loss changed by 1% with its company. They now follow the water in 256 tiles of the grid. At Muncie that is within 0.3% of 249 even floods for the average,
and 2% for the 1,000-year loss, where following the buildings had 0.1% and 0.2%. That is the price of a loss that belongs to its building.

## When a flood ends

A flood is *steady* if nothing in it follows a [series](../docs/flood-data.md#rivers-rain-and-the-coast). It starts dry, its inflows rise for `ramp_hours` and then hold, and it is read at its end.
That is after `duration_hours` or, without that key, after 12 hours and then as long as it takes to settle and to rise nowhere by 0.2 mm an hour, up to 96. A polder may take months to fill through a culvert, so a steady flood with one needs that key. From its third hour, its deepest water is given more inertia, which allows longer steps and does not move a settled level.
Any other flood is read at each cell's highest. It lasts as long as its series, and then goes on without rain until it has settled, since water may still be spreading behind a bank.
Meanwhile a flow or a sea that was still falling recedes to its lowest value in the series. A flood goes on only if every flow, surge and rain has fallen to within a tenth of its range from its lowest, and you have not set `duration_hours`.
A flow must also end under a quarter of its peak. If it never comes under a tenth of that peak, it must have levelled off.
A sea that is not drawn may instead end in the lower half of its range, if that is no higher than it began. The tide of a drawn sea ebbs to the middle of its range within about three hours.

A polder can fill with far less than 1% of a large river, so in a flood that has settled the water must also be rising by less than 5 mm an hour:
on average over each of 16 × 16 tiles of the grid, and at each end of a breach or a culvert. No flood has settled while a breach that is still opening holds water back. The report names the floods that have not settled, which a rare one that has just topped a levee may well be.

To find the loss that would come after the floods have ended, each flood that has not settled is run on without rain until it has: up to its 96th hour, or for 12 more if that is later. The study's figures are still those at the flood's end.
Full mode checks its reference floods first, and then all those of its years. If any reference has not settled, a study of 500 years or more tries up to 128 years before the rest, and stops there if they are far off.

The limit of 5% on that loss is wider in two cases. Full mode allows one standard error more, up to 50%. Fast mode lets a study pass if no building misses over a millionth of its value a year. The three checks for a dammed river apply to the baseline, and on a coast to sills above the storm's level.

Rain wets every cell, so by default runoff of up to 0.1 m counts as dry. Each flood is also solved without its rain, and where that one brings water, any depth counts.
On a sub-grid's maps, that is wherever the solver's cell is deeper than rain alone made it in any flood of the ladder or any reference.

Where the grid has a margin of missing data, an edge is the first cells with a value. A study is refused if the sea's cells take in land behind a bank, or an outflow lies in the sea. So is one with a whole edge that runs far inland, or that puts an inflow on a hillside or behind a bank.

In a year whose level is below high tide, the tide is lowered to it. Water that a scenario's barrier cuts off from the sea starts each flood at the sea's level.

## The losers' code

Commit 3b59861 has no such checks, and places the extra floods by the buildings. The other rules that lost here were never committed.
