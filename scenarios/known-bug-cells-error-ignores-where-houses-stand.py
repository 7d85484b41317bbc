"""Houses stand near the upstream edges of their cells in a steep valley. Halving the cells moves the loss by more than their stated error.

With --control as many houses stand near the downstream edges."""
import json

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, WORK, verdict

write_curves((0, 0), (1, 40), (3, 80))
BASE = """seed = 1
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
"""
write("b.csv", HEADER + "".join(f"h{x}_{i},{x + off},250,RES,0,500000,0\n" for x in (200, 400, 600) for i, off in enumerate((10, 90 if CONTROL else 20))))
found = []
for parts in 1, 2:
    grid("t.asc", 9 * parts, 6 * parts, 100 / parts, lambda x, y: 9.8 - x // 100 * 0.4 + [6, 0, 1.3, 3, 6, 6][int(y // 100)])
    found.append(run(f"study{parts}", BASE + """years = 20000
flows = { unit = "m3/s", log_mean = 2.4, log_sd = 0.2, log_skew = 0 }
inflow = { edge = "west", from = 100, to = 200 }
outflow = [{ edge = "east", slope = 0.004 }]
""")[0])
(got, want), stated = (s["average_annual_loss"] for s in found), json.loads((WORK / "study1-results/results.json").read_text())["cells"]["cell_size_error"]
verdict(abs(want / got - 1) <= stated, f"the stated error is {stated:.1%}, and halving the cells moves the loss from {got:,.0f} to {want:,.0f}")
