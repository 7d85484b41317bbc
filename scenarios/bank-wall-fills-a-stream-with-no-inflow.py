"""A stream is one cell of 30 m wide (y = 90 to 120) and 2 m deep, and is fed by rain alone. A wall runs along its north bank, at y = 119, 1 m inside
its cells. The house on the other bank should lose about as much as with the wall at y = 121 (--control), or the study be refused.
With --sea the channel is a tidal creek, which the sea alone fills."""
import csv
import sys

from harness.flood import HEADER, grid, run, write, write_curves
from harness.script import CONTROL, WORK, verdict

WALL, SEA = 121 if CONTROL else 119, "--sea" in sys.argv


def ground(x: float, y: float) -> float:
    if SEA:  # a bank of dunes at the coast, with a basin behind it
        return 6 if 90 < y < 120 else 14 if x > 600 else 9.5
    return (7 if 90 < y < 120 else 9 + abs(y - 105) * 0.01) - 0.001 * x


def loss(scenario: str) -> int:
    with open(WORK / f"study-results/scenarios/{scenario}/buildings.csv") as table:
        return round(float(next(csv.DictReader(table))["average_annual_loss"]))


if SEA:
    line = [[615, 239], [615, WALL], [765, WALL], [765, 239]]
    water = 'sea = { edge = "east", below = 8, level = "sea_m", location = 9.5, scale = 0.3, shape = 0 }'
else:
    line = [[195, 239], [195, WALL], [705, WALL], [705, 239]]
    water = 'rain = { rate = "rain_mm_h", unit = "mm", location = 70, scale = 20, shape = -0.1 }\noutflow = [{ edge = "east", from = 0, to = 240, slope = 0.001 }]'
write("series.csv", "hours,sea_m\n0,7\n2,10\n3,10\n5,7\n6,7\n" if SEA else "hours,rain_mm_h\n0,0\n0.5,60\n1,0\n4,0\n")
grid("terrain.asc", 30, 8 if SEA else 30, 30, ground)
write("buildings.csv", HEADER + "opposite,165,75,RES,0,200000,100000\n")
write_curves((0, 0), (3, 80))
run("study", f"""seed = 1
years = 10000
uncertainty = false
terrain = {{ file = "terrain.asc", unit = "m", unchecked = true }}
buildings = {{ file = "buildings.csv", height_unit = "m", curves = "curves.csv" }}
hydraulics = {{ manning_n = 0.035, series = "series.csv" }}
{water}
scenario = [{{ name = "wall", levee = [{{ line = {line}, crest = 15 }}] }}]""", right_refusal="" if CONTROL else 'scenario "wall"')
before, after = loss("baseline"), loss("wall")
verdict(before / 3 <= after <= 3 * before + 100, f"the house on the other bank loses ${before:,} a year without the wall, and ${after:,} with it")
