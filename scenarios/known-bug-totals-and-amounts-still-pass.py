"""Tables with a row of totals, or with a column of amounts, must be refused or give the right sum. The control has the plain cases."""
import subprocess

from harness.accounts import analyst
from harness.script import CONTROL, WORK, need, verdict
(WORK / "rain.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { FILE *out = fopen("/out/rain", "w"); double rain = atof(argv[argc - 1]); fwrite(&rain, 8, 1, out); return fclose(out);}
""")
subprocess.run(["clang-19", "--target=wasm32-wasi", "-O2", "-o", "rain.wasm", "rain.c"], cwd=WORK, check=True)
(WORK / "job.toml").write_text('kernel = "rain.wasm"\nseed = 1\ntable = "storms.csv"\nargs = ["{storm}", "{rain}"]\n[outputs.rain]\ntype = "f64"\nlength = 1\nreduce = "sum"\n')
wrong = []
for plain, written in [(cases, f"{cases}|{total}") for cases, total in [
    ("north,40|south,60|all,80", "Sum,180"), ("north,40|south,60|All dikes,80", "Total loss,180"), ("A,0.2|B,0.1|C,0.3|D,0.2|E,0.4", "Sum,1.3"),
    ("A,50.0|B,31.3|C,18.7", "Catchment,100.0")]] + [(f"A,{value}|B,{value}", f"A,{cell}|B,{cell}") for value, cell in [
        (500000, "500 k€"), (1200000, "1.2M €"), (1200000, "US$1.2M"), (1200000, "$1.2 million"), (500, "kr 500.00"), (500, "CHF500.00")]]:
    right = sum(float(row.split(",")[1]) for row in plain.split("|"))
    (WORK / "storms.csv").write_text("storm,rain\n" + (plain if CONTROL else written).replace("|", "\n") + "\n")
    got = analyst.call("run", "job.toml")
    need(got["exit"] == 0 or not CONTROL and "table" in got["error"], str(got))
    if got["exit"] == 0 and abs(got["outputs"]["rain"][0][0] - right) > 1e-6:
        wrong.append(f"{written.split('|')[-1]} gives {got['outputs']['rain'][0][0]:g} for {right:g}")
verdict(not wrong, "; ".join(wrong) or "no table was misread")
