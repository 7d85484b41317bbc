# A breach or a culvert inside one large cell passed no water

**Found** as a lead by the model that tested flood studies. Across 30 made-up dikes on sub-grids of 2 to 10, 20 of 5,940 crossings had both ends in one of the solver's cells.

**Cause.** Such a link joins a cell to itself. Land behind a crest goes to a neighbouring cell only where there is one on that side.

**Fix.** The study is refused, with the place, and told to lower `hydraulics.subgrid`. Only a study that sets that key can meet this.

**Test.** `TestACulvertInsideOneLargeCellIsRefused`.
