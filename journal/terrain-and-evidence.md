# Terrain that cannot prove itself

## The problem

Muncie loses 10 times too much if its terrain is [smoothed](bugs/smoothed-or-misnamed-terrain.md), 50 times if its metres are called feet, and 15 times with [one lowland tile in metres](bugs/lowland-tile-in-metres.md).
Each such grid is the true terrain of some other valley. Those two entries list the guesses that were tried: each missed about half, or refused sound land with no way past.

## What was built

**Tiles.** A study may list its tiles, so each one's metadata survives, and the joins are known. A search of every line on a mosaic must allow for thousands of chances to be wrong. A known join is one chance, so a plain
rule will do: three quarters of its steps lie to one side, and the middle one is over 0.25 m plus a two-hundredth of a cell. A step counts only beyond the slopes on both sides of it, or a hillside would be refused.
On a lowered Muncie, cut at 40 random columns, it refused every tile in metres and no sound one.

**Surveyed heights** are compared with the terrain as the files are read. **Observed floods** are solved as jobs before any other, so a wrong study costs one flood, and an export proves the fit.

| Muncie, without its buildings' grounds | A tenth of its levees' crests | 60 levels of HEC-RAS at 10,000 cfs: mean, RMSE |
|---|---|---|
| Sound | passes | +0.05 m, 0.24 m: passes |
| Smoothed over 3 × 3 cells | 1.08 m above it: refused | +0.41 m, 0.63 m: refused |
| In metres, called feet | refused | −197 m: refused |

Both stand-ins flatter the sound case: the crests are the grid's own, and the roughness was fitted to those levels. No real high-water marks were tried.

## The limits

My first limits were 0.5 m for the mean and 1 m for the RMSE, from what large hindcasts reach. **The smoothed Muncie passed them**, with ten times the loss. So the limit on the mean now comes from what matters, a foot, which can double
a loss, plus the error that marks good to 0.3 m leave in their mean. I chose that after seeing the miss, and the margin is thin: 0.41 m against 0.34 m. Levels in the river say little about a levee that has lost a metre. Surveyed crests say much more.

No key widens a limit. An analyst who cannot meet it can drop the evidence and say `unchecked = true`, and the report then leads with that.

## What was left

- Tuning the roughness to the marks would hide a wrong terrain behind a wrong roughness.
- A mark at a flood's edge lies on the ground, and a dry point is read at its ground. So a made-up river that was nearly 2 m too low fitted three such marks with an RMSE of 0.02 m. The headline now counts dry points, and calls a study with no wet one not calibrated. Reading the nearest wet cell instead would refuse that study. It was not built, since it needs the whole grid of each observed flood.
- Requiring evidence refuses every place without a gauge, so it was at first optional. It [is now required](flood-stated-facts.md), with one key to waive it.
- The search for seams still runs on a single grid, since it does find many. Giving a tile's unit in the study file is now the way past it.
