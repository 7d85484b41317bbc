"""A kernel in Python: each shard simulates a thousand years of storms on a list of buildings."""

import csv
import os
import random
from array import array
from pathlib import Path

YEARS = 1000

shard = int(os.environ["TIDEPOOL_SHARD"])
random.seed(os.environ["TIDEPOOL_SEED"])

with open("/in/buildings.csv", newline="", encoding="utf-8-sig") as table:
    buildings = [(float(row["floor_m"]), int(row["value"])) for row in csv.DictReader(table)]

losses = [0] * len(buildings)
worst = 0
for _ in range(YEARS):
    level_m = random.expovariate(2.0)
    year = [round(value * min(max(level_m - floor_m, 0) / 2, 1)) for floor_m, value in buildings]
    losses = [total + loss for total, loss in zip(losses, year)]
    worst = max(worst, sum(year))

# An output is little-endian values with no header: "q" is i64, and "d" is f64.
Path("/out/building_loss").write_bytes(array("q", losses))
Path("/out/worst_year").write_bytes(array("d", [worst, shard]))
