"""A study must stop if the floods that do the damage are still rising at duration_hours. A polder fills over its levee, and the house stands
on ground 0.8 m above its floor. Cut at 4 hours the water has not reached that ground, and full mode gives $0. With --control the cut is at 12 hours.
With --fast the study is in fast mode, and the floor is 1 m up."""
import sys

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, verdict

FAST = "--fast" in sys.argv[2:]

write_curves((0, 0), (1, 40), (3, 80))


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
terrain = { file = "t.asc", unit = "m", unchecked = true }
buildings = { file = "b.csv", height_unit = "m", curves = "curves.csv" }
flows = { unit = "m3/s", log_mean = 2.9, log_sd = 0.13, log_skew = 0 }
inflow = { edge = "west", from = 200, to = 400 }
outflow = [{ edge = "east", from = 200, to = 400, slope = 0.0005 }]
"""
if FAST:
    STUDY = STUDY.replace('"full"', '"fast"').replace("years = 300", "years = 100000")
cut, whole = run("cut", STUDY + f"hydraulics = {{ manning_n = 0.035, duration_hours = {12 if CONTROL else 4} }}\n", right_refusal="have not settled")[0], run("whole", STUDY + "hydraulics = { manning_n = 0.035 }\n")[0]
loss, true_loss = cut["average_annual_loss"], whole["average_annual_loss"]
verdict(loss >= 0.9 * true_loss, f"the study ran, and lost {loss:,.0f} a year (standard error {cut['standard_error']:,.0f}), with floods rising by up to "
    f"{100 * max(flood['rising_m_h'] for flood in cut['floods']):.0f} cm an hour; without duration_hours it loses {true_loss:,.0f}")
