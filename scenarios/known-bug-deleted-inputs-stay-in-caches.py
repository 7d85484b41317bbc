"""A sealed job with a confidential input is deleted. The gateway and the agents drop that input, and so must the office's cache. Needs nginx.
In the control the agents have no such cache."""
from harness.accounts import analyst
from harness.jobs import integer_job
from harness.machines import agent, invite
from harness.network import address
from harness.nodes import new_pool
from harness.script import CONTROL, WORK, need, spawn, until, verdict


def holders() -> list[str]:
    return sorted({path.relative_to(WORK).parts[0] for folder in ("a?", "g1.data") for path in WORK.glob(f"{folder}/**/*{secret}*")})


new_pool(["c1"])
(WORK / "office.conf").write_text(f"""daemon off; master_process off; pid office.pid; error_log stderr; events {{}}
http {{
    access_log off;
    proxy_cache_path {WORK}/office keys_zone=tidepool:1m inactive=30d use_temp_path=off;
    server {{
        listen {address("office")};
        location /cached/ {{ proxy_pass https://{address("g1")}; proxy_ssl_protocols TLSv1.3; proxy_http_version 1.1; proxy_cache tidepool; }}
    }}
}}""")
spawn("office", "nginx", "-p", WORK, "-c", WORK / "office.conf", "-e", "stderr")
for i in range(3):
    agent(f"a{i}", "--invitation", invite(f"owner{i}", *([] if CONTROL else ["--cache", "http://" + address("office")])), "--slots", 1)
job = analyst.insist("submit", integer_job("claims", input_bytes=100_000), "--wait")["job"]
secret = analyst.fetch("GET", f"/jobs/{job}/contract")["inputs"][0]["hash"]
need(holders(), "the script cannot find the input in any cache")
analyst.insist("job", "delete", job)
need(until(15, lambda: not holders()), f"15 s after the deletion, these hold the input: {holders()}")
kept = [path.stat().st_size for path in WORK.glob("office/*")]
verdict(not kept, f"the office's cache holds files of these sizes: {kept}")
