"""A sealed job with a confidential input is deleted. The gateway and the agents must then drop that input."""
from harness.accounts import analyst
from harness.jobs import integer_job
from harness.machines import volunteers
from harness.nodes import new_pool
from harness.script import WORK, need, until, verdict


def holders() -> list[str]:
    return sorted({path.relative_to(WORK).parts[0] for folder in ("a?", "g1.data") for path in WORK.glob(f"{folder}/**/*{secret}*")})


new_pool(["c1"])
volunteers(3)
job = analyst.insist("submit", integer_job("claims", input_bytes=100_000), "--wait")["job"]
secret = analyst.fetch("GET", f"/jobs/{job}/contract")["inputs"][0]["hash"]
need(holders(), "the script cannot find the input in any cache")
analyst.insist("job", "delete", job)
verdict(until(15, lambda: not holders()), f"15 s after the deletion, these hold the input: {holders()}")
