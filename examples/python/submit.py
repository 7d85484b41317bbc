#!/usr/bin/env python3
"""Submit a job over the HTTP API, wait for it, and print it as JSON.

    tidepool ca > ca.pem
    python3 submit.py ca.pem job.toml

It needs only the standard library of Python 3.11, TIDEPOOL_CONFIG, and chunks.py beside it.
"""

import collections
import functools
import hashlib
import http.client
import json
import os
import ssl
import sys
import time
import tomllib
import urllib.error
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import chunks

Json = dict[str, Any]

# These pass by themselves: a busy pool, or a change of leader.
PASSING = {429, 502, 503, 504}
PATIENCE_SECONDS, QUICK_SECONDS = 60, 5
MAX_BATCH_BYTES, MAX_BATCH_CHUNKS = 8 << 20, 1024
UPLOAD_ROUNDS = 3
KEYS = set("name kernel args seed shards assurance timeout group vouched inputs whole_inputs limits outputs workdir shard_clocks".split())


class Missing(OSError):
    """The pool lacks files of a job. It clears unused ones after about an hour, which a large input can take."""

    def __init__(self, refusal: Json) -> None:
        super().__init__(refusal["error"])
        self.hashes: list[str] = refusal["missing"]


class Pool:
    def __init__(self, config: Json, ca_file: str) -> None:
        self.gateways: collections.deque[str] = collections.deque(config["gateways"])
        self.headers = {"Authorization": f"Bearer {config['token']}"}
        self.tls = ssl.create_default_context(cafile=ca_file)

    def call(self, method: str, path: str, body: bytes | None = None) -> Json:
        """Try each gateway in turn, from the last that worked. Every call made here is safe to repeat."""
        deadline = 0.0
        while True:
            gateway = self.gateways[0]
            request = urllib.request.Request(f"https://{gateway}/api/v1{path}", body, self.headers, method=method)
            # The call itself may be slow, so a quick one first finds out whether the gateway has frozen.
            quick = urllib.request.Request(f"https://{gateway}/api/v1/me", headers=self.headers)
            try:
                urllib.request.urlopen(quick, context=self.tls, timeout=QUICK_SECONDS).close()
                with urllib.request.urlopen(request, context=self.tls, timeout=PATIENCE_SECONDS) as response:
                    answer: Json = json.load(response)
                    return answer
            except urllib.error.HTTPError as error:
                from_pool = error.headers.get_content_type() == "application/json"  # a proxy answers in HTML
                refusal = json.load(error) if from_pool else {"error": f"{gateway}: {error}"}
                if "missing" in refusal:
                    raise Missing(refusal) from None
                problem = refusal["error"]
                if error.code not in PASSING:
                    break
            except (OSError, http.client.HTTPException) as error:
                problem = f"{gateway}: {error}"
            deadline = deadline or time.monotonic() + PATIENCE_SECONDS
            if time.monotonic() > deadline:
                break
            self.gateways.rotate(-1)
            time.sleep(0.2)
        sys.exit(problem)

    def upload(self, data: bytes) -> str:
        digest = hashlib.sha256(data).hexdigest()
        self.call("PUT", f"/blobs/{digest}", data)
        return digest

    def upload_file(self, path: Path) -> str:
        return self.upload(path.read_bytes())

    def upload_in_chunks(self, files: chunks.Listing, index: bytes, sizes: list[int]) -> str:
        """Upload an index, and then its chunks. Return the index's hash."""
        digest, batch, count = self.upload(index), bytearray(), 0
        for chunk in chunks.read(files, sizes):
            if len(batch) + 4 + len(chunk) > MAX_BATCH_BYTES or count == MAX_BATCH_CHUNKS:
                self.call("POST", f"/blobs/{digest}/chunks", bytes(batch))
                batch, count = bytearray(), 0
            batch += len(chunk).to_bytes(4) + chunk
            count += 1
        if batch:
            self.call("POST", f"/blobs/{digest}/chunks", bytes(batch))
        return digest

    def submit(self, job_file: Path) -> Json:
        """A submission is a job file, with hashes in place of paths."""
        job = read_toml(job_file)
        check_job_file(job)
        paths = {}
        for name, source in job.get("inputs", {}).items():
            if not isinstance(source, str):
                sys.exit(f"the input {name} is an earlier result, which only `tidepool submit` can read")
            paths[name] = job_file.parent / source
        listings = {path: chunks.listing(path) for path in paths.values()}
        uploads: dict[str, Callable[[], str]] = {}

        def send(upload: Callable[[], str]) -> str:
            digest = upload()
            uploads[digest] = upload
            return digest

        kernel = (job_file.parent / job["kernel"]).read_bytes()
        job["kernel"] = send(functools.partial(self.upload, kernel))
        asks_the_time = b"preview1\x0eclock_time_get" in kernel and b"runtime.goexit" not in kernel
        if job.pop("shard_clocks", asks_the_time):
            job["shard_clocks"] = True
        whole, job["input_kinds"] = job.pop("whole_inputs", False), {}
        for name, path in paths.items():
            if path.is_dir() or path.stat().st_size > chunks.MAX_WHOLE_BYTES and not whole:
                job["input_kinds"][name] = "folder" if path.is_dir() else "chunked"
                files = listings[path]
                job["inputs"][name] = send(functools.partial(self.upload_in_chunks, files, *chunks.index(path, files)))
            else:
                job["inputs"][name] = send(functools.partial(self.upload_file, path))
        if job.get("workdir"):
            job["revised_sandbox"] = True
        job["key"] = str(uuid.uuid4())  # so that a retry makes no second job
        rounds = 1
        while True:
            for path, files in listings.items():
                if chunks.listing(path) != files:
                    raise chunks.changed(path)
            try:
                return self.call("POST", "/jobs", json.dumps(job).encode())
            except Missing as missing:
                if (rounds := rounds + 1) > UPLOAD_ROUNDS:
                    raise
                for digest in uploads.keys() & missing.hashes:
                    uploads[digest]()

    def wait(self, job: Json) -> Json:
        while job["state"] in ("running", "paused"):
            self.headers["Tidepool-Receipt"] = job["receipt"]
            job = self.call("GET", f"/jobs/{job['job']}?wait=30")
        return self.call("GET", f"/jobs/{job['job']}/outputs")


def check_job_file(job: Json) -> None:
    """Refuse what `tidepool submit` does and the pool would not. It has more keys, and takes an empty value for the default."""
    for key in sorted(job.keys() - KEYS):
        sys.exit(f"unknown key {key}: a table or a sweep needs the tidepool command, and options are no part of a job file")
    for key in ("whole_inputs", "shard_clocks"):
        if not isinstance(job.get(key, False), bool):
            sys.exit(f"{key} must be true or false, with no quotes")
    for table in [job, job.get("limits", {}), *job.get("outputs", {}).values()]:
        for key in ("timeout", "memory", "scratch", "max_size", "length", "keep"):
            if key in table and not table[key]:
                sys.exit(f"{key} is empty or zero: give it a value, or leave it out")


def read_number(text: str) -> int | float:
    """A job file may write a count as 2e6. A larger float may have lost digits, so it is left for the pool to refuse."""
    return int(number) if (number := float(text)).is_integer() and abs(number) < 2**53 else number


def read_toml(path: Path) -> Json:
    return tomllib.loads(path.read_text(encoding="utf-8-sig"), parse_float=read_number)


def main(ca_file: str, job_file: str) -> int:
    try:
        pool = Pool(read_toml(Path(os.environ["TIDEPOOL_CONFIG"])), ca_file)
        job = pool.wait(pool.submit(Path(job_file)))
    except (OSError, tomllib.TOMLDecodeError) as error:
        sys.exit(str(error))
    print(json.dumps(job))
    if "dispute" in job:
        sys.exit("the job is disputed, so its result may be wrong: replay it or submit it again")
    if job["state"] not in ("sealed", "screened"):
        sys.exit(f"the job has no result: {job.get('failure', job['state'])}")
    return 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
