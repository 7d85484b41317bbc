#!/usr/bin/env python3
"""Submit a job over the HTTP API, wait for it, and print it as JSON.

    tidepool ca > ca.pem
    python3 submit.py ca.pem job.toml

It needs only the standard library of Python 3.11, and TIDEPOOL_CONFIG.
"""

import hashlib
import http.client
import itertools
import json
import os
import ssl
import sys
import time
import tomllib
import urllib.error
import urllib.request
import uuid
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# These pass by themselves: a busy pool, or a change of leader.
PASSING = {429, 502, 503, 504}
PATIENCE_SECONDS = 60


class Pool:
    def __init__(self, config: Json, ca_file: str) -> None:
        self.gateways: list[str] = config["gateways"]
        self.headers = {"Authorization": f"Bearer {config['token']}"}
        self.tls = ssl.create_default_context(cafile=ca_file)

    def call(self, method: str, path: str, body: bytes | None = None) -> Json:
        """Try each gateway in turn. Every call made here is safe to repeat."""
        deadline = time.monotonic() + PATIENCE_SECONDS
        for gateway in itertools.cycle(self.gateways):
            request = urllib.request.Request(f"https://{gateway}/api/v1{path}", body, self.headers, method=method)
            try:
                with urllib.request.urlopen(request, context=self.tls, timeout=PATIENCE_SECONDS) as response:
                    answer: Json = json.load(response)
                    return answer
            except urllib.error.HTTPError as error:
                problem = json.load(error)["error"]
                if error.code not in PASSING:
                    break
            except (OSError, http.client.HTTPException) as error:
                problem = f"{gateway}: {error}"
            if time.monotonic() > deadline:
                break
            time.sleep(0.2)
        sys.exit(problem)

    def upload(self, path: Path) -> str:
        data = path.read_bytes()
        digest = hashlib.sha256(data).hexdigest()
        self.call("PUT", f"/blobs/{digest}", data)
        return digest

    def submit(self, job_file: Path) -> Json:
        """A submission is a job file, with hashes in place of paths."""
        job = tomllib.loads(job_file.read_text(encoding="utf-8"))
        job["kernel"] = self.upload(job_file.parent / job["kernel"])
        job["inputs"] = {name: self.upload(job_file.parent / path) for name, path in job.get("inputs", {}).items()}
        job["key"] = str(uuid.uuid4())  # so that a retry makes no second job
        return self.call("POST", "/jobs", json.dumps(job).encode())

    def wait(self, job: Json) -> Json:
        while job["state"] in ("running", "paused"):
            self.headers["Tidepool-Receipt"] = job["receipt"]
            job = self.call("GET", f"/jobs/{job['job']}?wait=30")
        return self.call("GET", f"/jobs/{job['job']}/outputs")


def main(ca_file: str, job_file: str) -> int:
    pool = Pool(tomllib.loads(Path(os.environ["TIDEPOOL_CONFIG"]).read_text(encoding="utf-8")), ca_file)
    job = pool.wait(pool.submit(Path(job_file)))
    print(json.dumps(job))
    return 0 if "outputs" in job else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
