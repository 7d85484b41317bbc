# Colluders gain from cells

[Eight small cells](../cells.md#colluders) gave colluders 15% more wins than one. That had a cause which fades at real sizes, and the search for it found another that does not.

## Why small cells gave them more

Wins are too few to compare, so I counted all blocks whose two confirmers both colluded, in jobs where nobody lied.
There were about 80 colluders of eight times the usual capacity, on one class of `full`, with 2.5 shards for each agent. Chance moves each count by 2 to 4%.

| Agents; jobs | One cell | Twelve |
|---|---|---|
| 2,000; 40 | 3,147 | **3,692** |
| the same, with equal weights in the draws | 2,003 | 2,082 |
| 6,000; 45 | 867 | 878 |

The first guess was that their share varies between cells, and that the odds go with its square. But the two must be different machines, and a random cell has on average just its part of the pairs of colluders.

The cause is in the weights. Each cell works out for itself [the capacity that gets a full chance](../../internal/pool/draw/cap.go), and ignores only its largest twentieth. Where colluders are more than that, they raise it, and all honest machines lose weight.
In a cell of 2,500 that takes 125 of them. With 10% colluders in eight cells, 700 more jobs gave 297 wins for one cell's 277, so some of the 15% was probably chance too.

## What they could steer

Both confirmers came from the block's home. With C like cells of N machines in all, and k colluders in each, a gamble wins with odds that go as C Σ k(k − 1) / N². Those of a pair go as Σ k / N, and do not change.
Nobody can choose a cell, but colluders can tell who shares one, since those get the same pages and confirm the same blocks.

- **They can choose their gamblers.** Each lost gamble costs them one machine, so they spend those of their emptiest cells first. That costs them nothing.
- **They can enrol about 960, and use the 80 of one cell.** That is 12 times the odds of 80 others. But the sum grows with every k, so to use all 960 is better still, with cells or without. Colluders must be counted by the machines that they could enrol.

This is the gain from the first, over gambling in any order, worked out from the draws above:

| Gambles | 9 | 27 | 80 |
|---|---|---|---|
| 2,000 agents | 1.11 | 1.32 | 1.84 |
| 6,000 agents | 1.07 | 1.27 | 1.79 |
| 2,000, with a second home, in 20 jobs | 1.01 | 1.05 | 1.07 |

It does not depend on the fleet's size. So the 0.07% of jobs that 80 in 40,000 win by three votes became up to 0.13% with twelve cells.

## A second home, one vote after the other

Any design in which two machines are likelier to confirm together than two others, and can know that, has this gain. So the confirmers must come from independent cells.

I built that in its simplest form: a block moves to a second secret home at its second vote (8d010b9e, removed by 435b128a). The confirmers then run one after the other.

| | One home | Two |
|---|---|---|
| Warm stretch of `field`; `desktops`, with `--agents 1200 --seeds 3 --jobs 4 --cells 4` | 2.65; 3.40 | 2.81; 3.68 |
| Time of jobs of 1; 30 shards in eight cells, against one cell | both under 1.15 | 1.31; 1.24 |

That breaks the rule that cells slow no small job.

## What ended it

The first home draws one confirmer. If that one will not be enough, it logs a *call*, and the second home draws another at once (`dispatch/secondhome.go`).
The block then belongs to whichever home has yet to give a vote.

- **Why a call?** The second home could often tell from the first vote alone. But only the first knows that its candidate was over the budget, which is usual at a job's end. One way serves both cases, and also passes on the block's work and the owner to avoid. A cell logs its calls together, at most every 10 ms.
- **Nothing waits for a call.** The ledger keeps none. If one is lost, or the second home has moved or has nobody, that cell still becomes the home at the second vote, and draws or refers as any home does.
- **Only the first home has a budget.** The second's tickets never make a pair.
- **A home gives one confirmer.** Tickets stay good, so a colluder could hold its own until its cell drew a friend to rescue the block. The ledger now lets the later of those two confirm nothing.
- **Only the first home seeks another class.** If both did, a rare class would get both votes.
- **The pool pays for the third vote.** At first the second home took its lease for the second, and charged the analyst. A sweep of small jobs then got 0.59 of a large job's runs, for 0.80 in one cell.

In `TestColludersGainNothingFromKnowingTheirCells`, their gain with twelve cells fell from 1.72 to 0.99.

Stretch is from `tidelab sim stretch field --agents 2000 --seeds 4 --jobs 5 --cells N`. Each figure is the median of the cold jobs, and then of the warm ones.

| Design | Three cells | Eight |
|---|---|---|
| One home | 2.99, 2.58 | 2.86, 2.66 |
| Two, with three candidates each (9ec7d282) | 3.04, 2.69 | 2.96, not finished |
| Two, with four each, and six for the second if a pair was sought | 2.92, 2.59 | 2.84, 2.66 |

The worst single warm job went from 2.83 to 2.96 with three cells, and from 2.74 to 3.01 with eight. The last of those took 2.55 runs a shard.
I had halved the six candidates, to keep their 15 pairs. But two of one home no longer count, so four each make 16. And a block that sought a pair had never been held to six.

The `fast` colluders of [the earlier table](../cells.md#colluders), who do not use their cells, spoiled 4 of 300 jobs in one cell. In eight they spoiled 11 with one home, and 7 with two.
Of those, 0, 3 and 2 stayed undisputed, and their exact odds of a pair were 16.9, 16.2 and 16.3. Such counts are too small to rank.

`tidelab sim pool --cells` found two faults in 2,000 seeds, and none after these were mended:

- **A spare ticket counted after all**, in two seeds, when its answer was sent again after a referral. Its run was counted twice too.
- **A dispatcher panicked**, in one seed, in code that one cell has too. Its search for fresh work began a job's turn, whose draws took the owed lease that it was about to send.
## What it costs, and what is left

Two small invitations must not fill a quorum, and neither home knows of all the other's tickets. So after a first vote from a small `--owner-each` invitation there is no call, and the confirmers run one after the other.
These are the times of jobs of 1 and 30 shards, on 800 agents in eight cells, against one cell:

| The machines came by | One home | Two |
|---|---|---|
| invitations of one owner each | 0.97, 1.08 | 0.98, 1.07 |
| one `--owner-each` invitation | 0.96, 1.06 | 1.00, 1.06 |
| ten of those | 1.06, 1.09 | **1.25, 1.45** |

Large jobs on the last fleet were not measured, and should lose the 6 to 8% above. To end that, both homes would have to log each small invitation that they draw.

One cell still draws all further voters of a block that was referred, was contradicted before it was confirmed, or has lost a vote to a catch. What colluders could gain there was not measured.
Small cells also still work out their own weights.
