"""One of three machines stops in mid-job, and those that come instead lend room for only one of its files. The job must still end."""
from harness import machines
from harness.accounts import analyst
from harness.jobs import countdown_kernel, submit
from harness.machines import invite, join
from harness.script import CONTROL, WORK, log_of, need, stop, until, verdict
from harness.status import brief
from harness.up import up

SIZE, SHARDS, TERMS = 256 << 10, 200, machines.TERMS


def lend(disk: str, *numbers: int) -> None:
    machines.TERMS = TERMS.replace('disk = "0"', f'disk = "{disk}"')
    for number in numbers:
        join(f"a{number}", invite(f"owner{number}"))


up()
lend("5GiB", 0, 1, 2)
(WORK / "maps.wasm").write_bytes(countdown_kernel(1, SIZE // 8))
(WORK / "maps.toml").write_text(f'kernel = "maps.wasm"\nseed = 1\nshards = {SHARDS}\nlimits.memory = "64MiB"\n[outputs.v]\nreduce = "files"\nmax_size = "{SIZE}"\n')
job = submit(WORK / "maps.toml")
need(until(60, lambda: analyst.fetch("GET", f"/jobs/{job}")["screened"] >= SHARDS // 4), f"the job did not start: {brief(job)}")
stop("a0")
lend("5GiB" if CONTROL else "1MiB", 3, 4)
verdict(analyst.wait(job, 90)["state"] == "sealed", f"{brief(job)}; a small machine's log ends: {log_of('a3')[-400:]}")
