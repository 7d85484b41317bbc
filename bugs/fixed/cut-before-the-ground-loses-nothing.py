#!/usr/bin/env python3
"""A study must stop if the floods that do the damage are still rising at duration_hours. A polder fills over its levee, and the house stands
on ground 0.8 m above its floor. Cut at 4 hours the water has not reached that ground, and full mode gives $0. With --control the cut is at 12 hours.
With --fast the study is in fast mode, and the floor is 1 m up.
Usage: cut-before-the-ground-loses-nothing.py BINARIES [--control] [--fast]"""
import atexit
import json
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

TIDEPOOL = str(Path(sys.argv[1]).resolve() / "tidepool")
CONTROL = "--control" in sys.argv[2:]
FAST = "--fast" in sys.argv[2:]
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
        end(0 if name == "cut" and "have not settled" in done.stderr else 2, done.stderr[-500:].strip())
    return json.loads((WORK / f"{name}-results/results.json").read_text())["scenarios"]


write("curves.csv", "occtype,part,depth_m,damage_pct\n" + "".join(
    f"RES,{part},{depth},{lost}\n" for part in ("structure", "contents") for depth, lost in [(0, 0), (1, 40), (3, 80)]))
HEADER = "id,x,y,occtype,found_ht,val_struct,val_cont\n"


def height(x: float, y: float) -> float:
    bank, off = 10 - 0.0005 * x, abs(y - 300)
    if off < 100:
        return bank - 3
    if y < 300:
        return bank + 3
    if off < 200:
        return bank + (1 if 900 < x < 1000 else 4)
    return (8 if y < 1800 else 8.6 if y < 2000 else 8.8) if 200 < x < 2800 else 16


grid("t.asc", 30, 30, 100, height)
write("b.csv", HEADER + f"house,1550,2050,RES,{1 if FAST else 0.2},200000,100000\n")
STUDY = """seed = 1
years = 300
mode = "full"
uncertainty = false
terrain = { file = "t.asc", unit = "m" }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
flows = { unit = "m3/s", log_mean = 2.9, log_sd = 0.13, log_skew = 0 }
inflow = { edge = "west", from = 200, to = 400 }
outflow = [{ edge = "east", from = 200, to = 400, slope = 0.0005 }]
"""
if FAST:
    STUDY = STUDY.replace('"full"', '"fast"').replace("years = 300", "years = 100000")
cut, whole = run("cut", STUDY + f"hydraulics = {{ duration_hours = {12 if CONTROL else 4} }}\n")[0], run("whole", STUDY)[0]
loss, true_loss = cut["average_annual_loss"], whole["average_annual_loss"]
end(int(loss < 0.9 * true_loss), f"the study ran, and lost {loss:,.0f} a year (standard error {cut['standard_error']:,.0f}), with floods rising by up to "
    f"{100 * max(flood['rising_m_h'] for flood in cut['floods']):.0f} cm an hour; without duration_hours it loses {true_loss:,.0f}")
