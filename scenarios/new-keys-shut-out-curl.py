"""Between the two steps of `replace-keys`, the recipe of docs/api.md must still work: `tidepool ca > ca.pem`, and then curl or Python.
It needs curl. In the control the nodes restart with the keys that they had."""
import shutil
import subprocess

from harness.accounts import analyst, operator
from harness.network import HOSTS, address
from harness.nodes import new_pool, start
from harness.script import CONTROL, ENV, POOL, RUNNING, WORK, verdict

HOSTS["g1"] = "localhost"
new_pool(["c1"])
TOKEN = analyst.token()
(WORK / "earlier.pem").write_text(analyst.insist("ca")["certificate"])
if not CONTROL:
    operator.insist("replace-keys", POOL)
for name in ("c1", "g1"):
    if not CONTROL:
        shutil.copy(POOL / "keys.toml", POOL / name)
    RUNNING[name].terminate()
    RUNNING[name].wait()
    start(name)
    analyst.insist("job", "list")
(WORK / "fresh.pem").write_text(analyst.insist("ca")["certificate"])
works = {}
for what, file in {"`tidepool ca` from before": WORK / "earlier.pem", "`tidepool ca` now": WORK / "fresh.pem", "pool/ca.pem": POOL / "ca.pem"}.items():
    done = subprocess.run(["curl", "-sSf", "-m", "10", "--cacert", file, "-H", f"Authorization: Bearer {TOKEN}",
                           f"https://{address('g1')}/api/v1/jobs"], env=ENV, capture_output=True, text=True)
    works[what] = done.returncode == 0
    print(f"{what}: {(done.stderr or done.stdout).splitlines()[0]}")
verdict(works["`tidepool ca` now"] and works["pool/ca.pem"], "the commands work, and curl " + ("does too" if all(works.values()) else "is as above"))
