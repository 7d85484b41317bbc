"""The sea of bounded-fit-cuts-the-range (its fit ends at 1.95 m) stands before a dike, whose chance of failing rises from 0 at 1.9 m to 0.45 at 2.2 m.
The floods past the fit give the dike its median strength, so it holds in all of them, and the range and the expected loss are cut short.
The right figures come from 2,000 refits of this script's own.

Promise: docs/flood-model.md, "The range": "If many refits bring larger floods than the fit ever does, the study solves eight of those too, and prices them roughly."

Cause: models/flood/sim/record.go, SolveWithPeak, takes fragility.Strength(0.5).

With --control the dike is sure to have failed at 1.97 m, so that its median stands for it."""
import math
import random

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, verdict

START, TOP, CHANCE = (1.96, 1.97, 1) if CONTROL else (1.9, 2.2, 0.45)
grid("t.asc", 5, 3, 50, lambda x, y: -3 if x < 100 else 1.2 if x < 150 else 4 if x < 200 else 0.5)
write_curves((0, 0), (2, 80))
write("b.csv", HEADER + "shed,125,25,RES,0.2,20000,0\ntown,225,75,RES,0,2000000,0\n")
write("s.csv", "hours,tide_m,storm_m\n0,0,0\n1,0.6,0.8\n2,0,2\n3,-0.6,-0.4\n4,0,0\n")
got = run("study", f"""seed = 1
years = 2048
terrain = {{ file = "t.asc", unit = "m" }}
buildings = {{ file = "b.csv", height_unit = "m", curves = "curves.csv" }}
hydraulics = {{ series = "s.csv" }}
sea = {{ edge = "west", level = "storm_m", tide = "tide_m", location = 1.2, scale = 0.15, shape = 0.2, record_years = 30 }}
reach = [{{ name = "r", ends = [[125, 75], [225, 75]], fragility = [[{START}, 0], [{TOP}, {CHANCE}]], breach_width = 50, breach_hours = 0.1 }}]
""")[0]


def loss(level):
    return 2e4 * min(0.4 * max(level - 1.4, 0), 0.8) + CHANCE * min(max(level - START, 0) / (TOP - START), 1) * 2e6 * min(0.4 * (level - 0.5), 0.8)


draw, n, edges, averages = random.Random(1), 30, [10 ** (-i / 25) for i in range(176)], []
for _ in range(2000):
    x = sorted(1.2 + 0.75 * (1 - (-math.log(draw.random())) ** 0.2) for _ in range(n))
    b0, b1, b2 = (sum(math.comb(i, r) * v for i, v in enumerate(x)) / n / math.comb(n - 1, r) for r in range(3))
    c = 2 / (3 + (6 * b2 - 6 * b1 + b0) / (2 * b1 - b0)) - math.log(2, 3)
    k = 7.859 * c + 2.9554 * c * c
    a = (2 * b1 - b0) / (1 - 2 ** -k) / math.gamma(1 + k)
    averages.append(sum((p - q) * loss(b0 + a * (math.gamma(1 + k) - (-math.log1p(-(p * q) ** 0.5)) ** k)) for p, q in zip(edges, edges[1:])))
top = sorted(averages)[1900]
high = got.get("range", {"high": top})["high"]  # to withhold it is no wrong answer
verdict(high > 0.7 * top, f"the range ends at {high:,.0f} for {top:,.0f}, and the expected loss is {got.get('expected_annual_loss', 0):,.0f} for {sum(averages) / 2000:,.0f}")
