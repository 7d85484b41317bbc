"""The web page must show a study that has done 29 shards of 100 as 29%. The control has 30."""
import subprocess

from harness.script import CONTROL, REPOSITORY, verdict

DONE = 30 if CONTROL else 29
module = (REPOSITORY / "internal/web/static/dom.js").read_text() + f"console.log(percent({DONE} / 100, 1))"
shown = subprocess.check_output(["node", "--input-type=module"], input=module, text=True).strip()
verdict(shown == f"{DONE}%", f"{DONE} of 100 shards read as {shown}")
