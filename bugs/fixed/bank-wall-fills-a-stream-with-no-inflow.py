#!/usr/bin/env python3
"""A stream is one cell of 30 m wide (y = 90 to 120) and 2 m deep, and is fed by rain alone. A wall runs along its north bank, at y = 119, 1 m inside
its cells. The house on the other bank should lose about as much as with the wall at y = 121 (--control), or the study be refused.
With --sea the channel is a tidal creek, which the sea alone fills.
Usage: bank-wall-fills-a-stream-with-no-inflow.py BINARIES_FOLDER [--sea] [--control]"""
import csv, os, subprocess, sys, tempfile
from pathlib import Path


def study(work, columns, rows, size, ground, houses, keys):
    """Runs a study on this machine, and returns a function that reads a scenario's losses by building, or the refusal."""
    (work / "terrain.asc").write_text(f"ncols {columns}\nnrows {rows}\nxllcorner 0\nyllcorner 0\ncellsize {size}\n" + "\n".join(
        " ".join(f"{ground(size * (c + 0.5), size * (r + 0.5)):.3f}" for c in range(columns)) for r in reversed(range(rows))) + "\n")
    (work / "buildings.csv").write_text("id,x,y,occtype,found_ht,val_struct,val_cont\n" + "".join(f"{n},{x},{y},RES,0,200000,100000\n" for n, x, y in houses))
    (work / "curves.csv").write_text("occtype,part,depth_m,damage_pct\n" + "".join(f"RES,{p},0,0\nRES,{p},3,80\n" for p in ("structure", "contents")))
    (work / "study.toml").write_text('seed = 1\nyears = 10000\nuncertainty = false\nterrain = { file = "terrain.asc", unit = "m" }\n'
                                     'buildings = { file = "buildings.csv", height_unit = "m", curves = "curves.csv" }\n' + keys)
    done = subprocess.run([Path(sys.argv[1]).resolve() / "tidepool", "flood", "run", work / "study.toml", "--local"], capture_output=True, text=True,
                          env=os.environ | {"XDG_CACHE_HOME": str(work / "cache")})
    if done.returncode:
        return done.stderr[-500:]
    return lambda name: {r["id"]: round(float(r["average_annual_loss"])) for r in csv.DictReader(open(work / f"study-results/scenarios/{name}/buildings.csv"))}


y, sea = 121 if "--control" in sys.argv else 119, "--sea" in sys.argv
with tempfile.TemporaryDirectory() as work:
    (Path(work) / "series.csv").write_text("hours,sea_m\n0,7\n2,10\n3,10\n5,7\n6,7\n" if sea else "hours,rain_mm_h\n0,0\n0.5,60\n1,0\n4,0\n")
    if sea:  # a bank of dunes at the coast, with a basin behind it
        ground = lambda x, y: 6 if 90 < y < 120 else 14 if x > 600 else 9.5
        line = [[615, 239], [615, y], [765, y], [765, 239]]
        water = 'sea = { edge = "east", below = 8, level = "sea_m", location = 9.5, scale = 0.3, shape = 0 }'
    else:
        line = [[195, 239], [195, y], [705, y], [705, 239]]
        water = 'rain = { rate = "rain_mm_h", unit = "mm", location = 70, scale = 20, shape = -0.1 }\noutflow = [{ edge = "east", from = 0, to = 240, slope = 0.001 }]'
        ground = lambda x, y: (7 if 90 < y < 120 else 9 + abs(y - 105) * 0.01) - 0.001 * x
    losses = study(Path(work), 30, 8 if sea else 30, 30, ground, [("opposite", 165, 75)], f"""
hydraulics = {{ series = "series.csv" }}
{water}
scenario = [{{ name = "wall", levee = [{{ line = {line}, crest = 15 }}] }}]""")
    if isinstance(losses, str):
        refused = 'scenario "wall"' in losses and y == 119
        print("PASS: refused:" if refused else "SETUP:", losses)
        sys.exit(0 if refused else 2)
    before, after = losses("baseline")["opposite"], losses("wall")["opposite"]
    wrong = after > 3 * before + 100 or after < before / 3
    print(f"{'FAIL' if wrong else 'PASS'}: the house on the other bank loses ${before:,} a year without the wall, and ${after:,} with it")
    sys.exit(int(wrong))
