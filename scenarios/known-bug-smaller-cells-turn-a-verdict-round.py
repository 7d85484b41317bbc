"""A slanting creek crosses a dune, and a scenario's `terrain` replaces it by a straight, shallower one. The report says "Adds $10.2k a year", with errors
of 6,300 in all, though it gives the baseline alone an error of 37,000 from its cells. On the same surfaces with halved cells it says "Saves $7.31k a year".

Promise: docs/flood-model.md, "The errors of a loss": "A scenario is said to save or add only if its change is larger than its errors."

Cause: models/flood/errors.go, biases.against, takes a difference's `cells` to be the baseline's share of that difference, as if both terrains moved
alike. The walls' check does not cover a `terrain`.

With --control the baseline's creek is straight too."""
import math
import re

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, WORK, verdict


def height(x: float, y: float, straight: bool, bed: float) -> float:
    x, y = x // 50 * 50 + 25, y // 50 * 50 + 25
    if 800 < x < 1100 and (y == 275 if straight else y - x + 600 in (0, 50)):
        return bed
    return -4 if x > 1100 else 3.5 if x > 800 else 0.5 + (800 - x) / 1600


write_curves((0, 0), (1, 40), (3, 80))
write("b.csv", HEADER + "".join(f"h{x},{x},375,RES,0,1000000,0\n" for x in (125, 325, 525)))
tides = [-0.7 * math.cos(math.pi * hour / 6) for hour in range(13)]
write("s.csv", "hours,tide_m,storm_m\n" + "".join(f"{h},{tide:.3f},{tide + math.exp(-(h - 6) ** 2 / 4):.3f}\n" for h, tide in enumerate(tides)))
said = []
for parts in 1, 2:
    grid("t.asc", 24 * parts, 16 * parts, 50 / parts, lambda x, y: height(x, y, CONTROL, 0.9))
    grid("u.asc", 24 * parts, 16 * parts, 50 / parts, lambda x, y: height(x, y, True, 0.96))
    run(f"study{parts}", """seed = 1
years = 50000
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
hydraulics = { series = "s.csv" }
sea = { edge = "east", level = "storm_m", tide = "tide_m", location = 1.2, scale = 0.25, shape = -0.05, sizes = 20, cut_off = "wet" }
scenario = [{ name = "works", terrain = "u.asc" }]
""")
    said.append((re.findall(r"(?:Saves|Adds) \S+ a year", (WORK / f"study{parts}-results/report.html").read_text()) or ["nothing clear"])[0])
verdict({text.split()[0] for text in said} != {"Saves", "Adds"}, f"the report says '{said[0]}', and on cells of half the size '{said[1]}'")
