"""A scenario's `terrain` cuts a slanting creek through a dune. The study says that this adds about 68,100 a year, with 240 from the cells' size and
errors of 940 in all. The same two surfaces on cells a third of the size give about 84,900, which is 18 times that total away.

Promise: docs/flood-model.md, "The errors of a loss": `cells` "is measured for averages and differences".

Cause: models/flood/split.go, measureSplit, splits only the baseline. errors.go, biases.against, multiplies every scenario's figures by that one
share, and states the product as measured. The walls' check does not cover a `terrain`.

With --control the creek is in the baseline, and the scenario fills it."""
import math

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, verdict


def height(x: float, y: float, creek: bool) -> float:
    x, y = x // 50 * 50 + 25, y // 50 * 50 + 25
    if creek and 800 < x < 1100 and y - x + 600 in (0, 50):
        return 0.9
    return 1.6 if (x, y) == (1075, 25) else -4 if x > 1100 else 3.5 if x > 800 else 0.5 + (800 - x) / 1600


write_curves((0, 0), (1, 40), (3, 80))
write("b.csv", HEADER + "".join(f"h{x},{x},375,RES,0,1000000,0\n" for x in (125, 325, 525)) + "quay,1075,25,RES,0,1000000,0\n")
tides = [-0.7 * math.cos(math.pi * hour / 6) for hour in range(13)]
write("s.csv", "hours,tide_m,storm_m\n" + "".join(f"{h},{tide:.3f},{tide + math.exp(-(h - 6) ** 2 / 4):.3f}\n" for h, tide in enumerate(tides)))
changes = []
for parts in 1, 3:
    grid("t.asc", 24 * parts, 16 * parts, 50 / parts, lambda x, y: height(x, y, CONTROL))
    grid("u.asc", 24 * parts, 16 * parts, 50 / parts, lambda x, y: height(x, y, not CONTROL))
    changes.append(run(f"study{parts}", """seed = 1
years = 50000
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
hydraulics = { series = "s.csv" }
sea = { edge = "east", level = "storm_m", tide = "tide_m", location = 1.2, scale = 0.25, shape = -0.05, sizes = 16, cut_off = "wet" }
scenario = [{ name = "works", terrain = "u.asc" }]
""")[1]["difference"])
got, want = changes
stated = got.get("errors", {}).get("total", 1.96 * got["standard_error"])
verdict(abs(got["mean"] - want["mean"]) <= 1.25 * stated,
        f"the works change the loss by {got['mean']:,.0f} with errors of {stated:,.0f} in all, and by {want['mean']:,.0f} on smaller cells")
