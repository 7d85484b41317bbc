"""A polder's loss comes through a weak reach and a slanting creek, and has 20% as its error of the cells. A second reach, which fails in under one year of 1,000,
adds 0.6% to the loss and cuts that error to 3%. Cells a third of the size move the loss by 20%.

Promise: docs/flood-model.md, "The size of the cells": the result "is usually on the high side". A variant of breach-loss-states-the-open-seas-cell-error.

Cause: models/flood/split.go, splitFloods, opens every reach that can fail at all. The polder then fills through the strong one, past the creek that decides its loss.

With --control there is no second reach."""
import json

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, WORK, verdict

write_curves((0, 0), (1, 40), (3, 80))
BASE = """seed = 1
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
"""
write("s.csv", "hours,storm_m\n0,0.3\n0.3,1.5\n0.7,1.5\n1,0.3\n")
write("b.csv", HEADER + "house,150,350,RES,0,1000000,0\n")


def height(x: float, y: float) -> float:
    x, y = x // 100 * 100 + 50, y // 100 * 100 + 50
    return -4 if x > 900 or y > 700 else 6 if y > 600 else 0.5 if x < 400 else 0.9 if x == 750 or x < 700 and y in (x - 300, x - 200) else 6


second = "" if CONTROL else ', { name = "n", ends = [[150, 750], [150, 550]], fragility = [[1.5, 0], [5, 0.01]], breach_width = 100, breach_hours = 0.1 }'
found = []
for parts in 1, 3:
    grid("t.asc", 10 * parts, 8 * parts, 100 / parts, height)
    found.append(run(f"study{parts}", BASE + """years = 256
mode = "full"
hydraulics = { series = "s.csv" }
sea = { edge = "east", level = "storm_m", cut_off = "dry", location = 1.5, scale = 0.25, shape = 0 }
reach = [{ name = "r", ends = [[950, 450], [750, 450]], fragility = [[1.6, 0], [2.2, 1]], breach_width = 100, breach_hours = 0.1 }""" + second + "]")[0]["average_annual_loss"])
stated = json.loads((WORK / "study1-results/results.json").read_text())["cells"]["cell_size_error"]
verdict(abs(found[1] / found[0] - 1) <= 1.5 * stated, f"the stated error of the cells is {stated:.1%}, and smaller ones move the same years' loss from {found[0]:,.0f} to {found[1]:,.0f}")
