"""A point inflow on a steep, smooth channel starts at 49% of its peak, and takes an hour to reach the rest. Its cell peaks at 4.05 m, where the
whole peak flow stands at 2.44 m. Starting at once at 100% gives 2.86 m, so less water gives a deeper flood.

Promise: abrupt-inflow-overshoots is claimed to be fixed; hydro/ease.go says that a smaller leap's pile is "lower than the peak's own water".

Cause: models/flood/hydro/ease.go eases only a leap of over harmlessLeap, which is half of the peak.

With --control the hydrograph starts from 0."""
import json
import subprocess

from harness.flood import grid, write
from harness.script import CONTROL, ENV, TIDEPOOL, WORK, need, verdict

grid("t.asc", 40, 29, 5, lambda x, y: 100 - 0.02 * x + 0.02 * abs(y - 72.5) - (2 if abs(y - 72.5) < 20 else 0))
write("p.csv", "name,x,y\ninlet,2.5,72.5\n")
write("s.toml", """terrain = { file = "t.asc", unit = "m" }
flows = { unit = "m3/s" }
hydraulics = { series = "s.csv", manning_n = 0.015 }
outflow = [{ edge = "east", slope = 0.02 }]
inflow = { point = [2.5, 72.5], hydrograph = "q_m3s" }
""")


def depth(start: int, hours: int) -> float:
    write("s.csv", f"hours,q_m3s\n0,{start}\n{hours},100\n3,100\n")
    done = subprocess.run([TIDEPOOL, "flood", "solve", "s.toml", "--size", "1000", "--points", "p.csv", "--json"], capture_output=True, text=True, cwd=WORK, env=ENV)
    need(done.returncode == 0, done.stdout + done.stderr)
    return float(json.loads(done.stdout)["points"][0]["depth"])


got, want = depth(0 if CONTROL else 49, 1), depth(0, 2)
verdict(got < 1.25 * want, f"the inflow's cell peaks at {got:.2f} m, and at {want:.2f} m if the same peak comes slowly")
