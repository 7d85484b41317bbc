#!/usr/bin/env python3
"""A tile in another unit must be refused. A flood plain falls evenly by 2 m, with 3 cm of noise, and its northern tile is in feet.
With --control the plain also undulates by 20 cm.
Usage: tile-in-feet-on-even-slope.py BINARIES [--control]"""
import atexit
import json
import math
import random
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
        end(0 if name == "mixed" and "0.3048" in done.stderr else 2, done.stderr[-500:].strip())
    return json.loads((WORK / f"{name}-results/results.json").read_text())["scenarios"]


write("curves.csv", "occtype,part,depth_m,damage_pct\n" + "".join(
    f"RES,{part},{depth},{lost}\n" for part in ("structure", "contents") for depth, lost in [(0, 0), (1, 40), (3, 80)]))
HEADER = "id,x,y,occtype,found_ht,val_struct,val_cont\n"


def loss(name: str, northern_unit: float) -> float:
    noise = random.Random(1)

    def height(x: float, y: float) -> float:
        off = abs(y - 200)
        z = 4 - 0.002 * x + 0.002 * off - (2 if off < 20 else 0) + noise.gauss(0, 0.03) + (0.2 * math.sin(x / 130) if CONTROL else 0)
        return z / northern_unit if y > 280 else z

    grid("t.asc", 100, 50, 10, height)
    return float(run(name, STUDY)[0]["average_annual_loss"])


write("b.csv", HEADER + "".join(f"h{x}_{y},{x},{y},RES,0.1,200000,100000\n" for x in (305, 505, 705) for y in (255, 305)))
STUDY = """seed = 1
years = 10000
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
flows = { unit = "m3/s", log_mean = 2.1, log_sd = 0.2, log_skew = 0, sizes = 8, extra_sizes = 4 }
inflow = { edge = "west", from = 180, to = 220 }
outflow = [{ edge = "east", from = 0, to = 500, slope = 0.002 }]
"""
end(1, f"the terrain passed, and loses {loss('mixed', 0.3048):,.0f} a year; all in metres it loses {loss('sound', 1):,.0f}")
