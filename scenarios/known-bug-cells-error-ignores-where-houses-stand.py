"""A steep valley of 100 m cells has two houses. Its average is 1,954 +- 316. Cells of a half, a quarter and an eighth of the size give 2,030, 3,036 and 3,761.
6 of 20 such random valleys pass their error on quartered cells.

Promise: docs/flood-model.md, "The size of the cells": the error stands for far smaller cells, and "is usually on the high side".

Cause: models/flood/cell_errors.go, onFarSmaller, takes the error to halve with the cells. Here the first halving moves the loss by 4%, and the second by 50%.

With --control the finer cells are only halved."""
import random

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, verdict

draw = random.Random(24).uniform
slope, across = draw(.001, .005), [6, 0, draw(1, 1.6), draw(1.7, 2.5), 3, 6]
bed = [[10 - i * 100 * slope + z + draw(-.15, .15) for z in across] for i in range(8)]
write_curves((0, 0), (1, 40), (3, 80))
write("b.csv", HEADER + "h0,385.5,394.8,RES,0.05,500000,0\nh1,559.0,212.6,RES,0.13,500000,0\n")
found = []
for parts in 1, 2 if CONTROL else 4:
    grid("t.asc", 8 * parts, 6 * parts, 100 / parts, lambda x, y: bed[int(x // 100)][int(y // 100)])
    found.append(run(f"study{parts}", """seed = 1
years = 20000
uncertainty = false
terrain = { file = "t.asc", unit = "m", unchecked = true }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
flows = { unit = "m3/s", log_mean = 2.3, log_sd = 0.2, log_skew = 0, sizes = 16, extra_sizes = 8 }
inflow = { edge = "west", from = 100, to = 200, calm_flow = 0 }
outflow = [{ edge = "east", slope = %r }]
hydraulics = { manning_n = 0.035, duration_hours = 6 }
""" % slope)[0])
(got, want), error = (s["average_annual_loss"] for s in found), found[0]["errors"]["total"]
verdict(abs(got - want) <= 1.5 * error, f"the average is {got:,.0f} +- {error:,.0f}, and {want:,.0f} on smaller cells")
