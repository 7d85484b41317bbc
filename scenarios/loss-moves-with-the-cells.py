"""The manual calls cell_size_error an upper bound on what far smaller cells would change on the same ground. A river winds over a plain.
Each cell of 30 m is cut into 3 x 3, which leaves the ground and each house's place in its cell. The loss moves by many times the stated error.
With --control the river is straight.
Usage: cell-size-error-is-no-bound.py BINARIES [--control]"""
import json
import math

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, WORK, verdict

write_curves((0, 0), (1, 40), (3, 80))


def height(x: float, y: float) -> float:
    x, y = x // 30 * 30 + 15, y // 30 * 30 + 15
    middle = 315 + (0 if CONTROL else 90) * math.sin(4 * math.pi * x / 1200)
    return 8 - 0.001 * x if abs(y - middle) < 33 else 10 - 0.001 * x + 0.001 * abs(y - 315)


write("b.csv", HEADER + "".join(f"h{x}_{y},{x},{y},RES,0,200000,100000\n" for x in range(225, 900, 90) for y in (105, 165, 465, 525)))
STUDY = """seed = 1
years = 20000
uncertainty = false
terrain = { file = "t.asc", unit = "m", unchecked = true }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
hydraulics = { manning_n = 0.035 }
flows = { unit = "m3/s", log_mean = MEAN, log_sd = 0.2, log_skew = 0, sizes = 16, extra_sizes = 8 }
inflow = { edge = "west", from = 270, to = 360 }
outflow = [{ edge = "east", from = 0, to = 630, slope = 0.001 }]
""".replace("MEAN", "2.5" if CONTROL else "2.1")
losses = []
for parts in (1, 3):
    grid("t.asc", 40 * parts, 21 * parts, 30 / parts, height)
    losses.append(run(f"parts{parts}", STUDY)[0]["average_annual_loss"])
stated = json.loads((WORK / "parts1-results/results.json").read_text())["cells"]["cell_size_error"]
moved = abs(losses[1] / losses[0] - 1)
verdict(moved <= stated + 0.02, f"the loss is {losses[0]:,.0f} on cells of 30 m, with a stated error of {stated:.1%}, and {losses[1]:,.0f} on cells of 10 m: {moved:.1%} apart")
