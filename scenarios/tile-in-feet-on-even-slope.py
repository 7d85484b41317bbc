"""A tile in another unit must be refused. A flood plain falls evenly by 2 m, with 3 cm of noise, and its northern tile is in feet.
With --control the plain also undulates by 20 cm."""
import math
import random

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, verdict

write_curves((0, 0), (1, 40), (3, 80))


def loss(name: str, northern_unit: float) -> float:
    noise = random.Random(1)

    def height(x: float, y: float) -> float:
        off = abs(y - 200)
        z = 4 - 0.002 * x + 0.002 * off - (2 if off < 20 else 0) + noise.gauss(0, 0.03) + (0.2 * math.sin(x / 130) if CONTROL else 0)
        return z / northern_unit if y > 280 else z

    grid("t.asc", 100, 50, 10, height)
    return float(run(name, STUDY, right_refusal="0.3048" if name == "mixed" else "")[0]["average_annual_loss"])


write("b.csv", HEADER + "".join(f"h{x}_{y},{x},{y},RES,0.1,200000,100000\n" for x in (305, 505, 705) for y in (255, 305)))
STUDY = """seed = 1
years = 10000
uncertainty = false
terrain = { file = "t.asc", unit = "m", unchecked = true }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
hydraulics = { manning_n = 0.035 }
flows = { unit = "m3/s", log_mean = 2.1, log_sd = 0.2, log_skew = 0, sizes = 8, extra_sizes = 4 }
inflow = { edge = "west", from = 180, to = 220 }
outflow = [{ edge = "east", from = 0, to = 500, slope = 0.002 }]
"""
verdict(False, f"the terrain passed, and loses {loss('mixed', 0.3048):,.0f} a year; all in metres it loses {loss('sound', 1):,.0f}")
