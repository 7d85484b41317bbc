"""Four machines of an office use the guide's nginx cache, which is sound. The gateway gets the input from the coordinator at 100 KiB/s.
The input should cross the office's link about once. In the control it is the office's own link that has that speed.
Usage: NAME.py BINARIES [--control]"""
import socket
import threading
import time

from harness.accounts import analyst
from harness.jobs import integer_job
from harness.machines import invite, join
from harness.network import address, relay
from harness.nginx import run_nginx
from harness.nodes import boot, init
from harness.script import CONTROL, POOL, WORK, give_up, log_of, verdict
from harness.status import reaches

SIZE, RATE, MACHINES = 11 << 20, 100 << 10, 4


def link(name: str, to: str, rate: float) -> list[int]:
    """Relays connections. Their answers share a rate. Returns a count of the answers' bytes."""
    carried, free, wire = [0], [0.0], threading.Lock()

    def pump(source: socket.socket, sink: socket.socket, outward: bool) -> None:
        try:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while piece := source.recv(8192):
                if not outward:
                    with wire:
                        carried[0] += len(piece)
                        free[0] = due = max(free[0], time.monotonic()) + len(piece) / rate
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            source.close()
            sink.close()
    relay(name, to, pump)
    return carried


init(["c1"])
link("c1", "inner", 1e12 if CONTROL else RATE)
crossed = link("office", "g1", RATE if CONTROL else 1e12)
settings = POOL / "c1/node.toml"
settings.write_text(settings.read_text().replace(f"listen = '{address('c1')}'", f"listen = '{address('inner')}'"))
boot(["c1"])
run_nginx(f"""log_format timed '$status $upstream_cache_status $request_time $bytes_sent'; access_log {WORK}/access.log timed;
proxy_cache_path {WORK}/office levels=1:2 keys_zone=tidepool:8m max_size=200g inactive=30d use_temp_path=off;
upstream tidepool_gateways {{ server {address("office")}; keepalive 64; }}
server {{ listen {address("cache")}; location /cached/ {{
    proxy_pass https://tidepool_gateways; proxy_ssl_protocols TLSv1.3; proxy_http_version 1.1; proxy_set_header Connection "";
    proxy_cache tidepool; proxy_cache_lock on; proxy_cache_lock_age 20s; proxy_cache_lock_timeout 20s;
}} }}""")
for i in range(MACHINES):
    join(f"a{i}", invite(f"a{i}", "--gateway", address("office"), "--cache", f"http://{address('cache')}"))
submitted, began = analyst.insist("submit", integer_job("j", shards=200, input_bytes=SIZE))["job"], time.monotonic()
sealed = reaches(submitted, ["sealed"], 160)
left = [line for i in range(MACHINES) for line in log_of(f"a{i}").splitlines() if "instead of the cache" in line]
served = log_of("access").splitlines() or give_up("the cache was not used")
print(*left, f"the cache's last answers: {served[-8:]}", sep="\n")
verdict(not any("far slower" in line for line in left), f"{'sealed' if sealed else 'not sealed'} after {time.monotonic() - began:.0f} s. Agents left the cache {len(left)} times, "
        f"and {crossed[0] / SIZE:.1f} times the input crossed the office's link")
