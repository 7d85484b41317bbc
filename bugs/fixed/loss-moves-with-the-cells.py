#!/usr/bin/env python3
"""The manual calls cell_size_error an upper bound on what far smaller cells would change on the same ground. A river winds over a plain.
Each cell of 30 m is cut into 3 x 3, which leaves the ground and each house's place in its cell. The loss moves by many times the stated error.
With --control the river is straight.
Usage: cell-size-error-is-no-bound.py BINARIES [--control]"""
import atexit
import json
import math
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

TIDEPOOL = str(Path(sys.argv[1]).resolve() / "tidepool")
CONTROL = "--control" in sys.argv[2:]
WORK = Path(tempfile.mkdtemp(prefix="case-"))
atexit.register(shutil.rmtree, WORK, ignore_errors=True)


def end(status: int, text: str) -> NoReturn:
    print(("PASS: ", "FAIL: ", "SETUP: ")[status] + text)
    sys.exit(status)


def write(name: str, text: str) -> None:
    (WORK / name).write_text(text)


def grid(name: str, columns: int, rows: int, size: float, height: Callable[[float, float], float]) -> None:
    lines = (" ".join(f"{height((c + .5) * size, (r + .5) * size):.4f}" for c in range(columns)) for r in reversed(range(rows)))
    write(name, f"ncols {columns}\nnrows {rows}\nxllcorner 0\nyllcorner 0\ncellsize {size}\nNODATA_value -9999\n" + "\n".join(lines) + "\n")


def run(name: str, text: str) -> Any:
    """Runs a study, and returns its scenarios' results."""
    write(name + ".toml", text)
    done = subprocess.run([TIDEPOOL, "flood", "run", name + ".toml", "--local"], capture_output=True, text=True, cwd=WORK, check=False)
    if done.returncode:
        end(2, done.stderr[-500:])
    return json.loads((WORK / f"{name}-results/results.json").read_text())["scenarios"]


write("curves.csv", "occtype,part,depth_m,damage_pct\n" + "".join(
    f"RES,{part},{depth},{lost}\n" for part in ("structure", "contents") for depth, lost in [(0, 0), (1, 40), (3, 80)]))
HEADER = "id,x,y,occtype,found_ht,val_struct,val_cont\n"


def height(x: float, y: float) -> float:
    x, y = x // 30 * 30 + 15, y // 30 * 30 + 15
    middle = 315 + (0 if CONTROL else 90) * math.sin(4 * math.pi * x / 1200)
    return 8 - 0.001 * x if abs(y - middle) < 33 else 10 - 0.001 * x + 0.001 * abs(y - 315)


write("b.csv", HEADER + "".join(f"h{x}_{y},{x},{y},RES,0,200000,100000\n" for x in range(225, 900, 90) for y in (105, 165, 465, 525)))
STUDY = """seed = 1
years = 20000
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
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
end(int(moved > stated + 0.02), f"the loss is {losses[0]:,.0f} on cells of 30 m, with a stated error of {stated:.1%}, and {losses[1]:,.0f} on cells of 10 m: {moved:.1%} apart")
