"""Times the package against the command itself, on a small and a large export. Run it as `PYTHONPATH=src python bench.py`."""

import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import tidepool

JOB = """kernel = "model.wasm"
args = ["{rows}", "1000003", "-1"]
seed = 1
shards = 32
outputs.{name} = {{ type = "{type}", length = 2, reduce = "concat" }}
"""


def median_seconds(action: Callable[[], object]) -> float:
    def once() -> float:
        began = time.perf_counter()
        action()
        return time.perf_counter() - began

    return statistics.median(once() for _ in range(3))


def compare(folder: Path, name: str, kind: str, rows: int) -> None:
    (folder / "job.toml").write_text(JOB.format(rows=rows, name=name, type=kind))
    export = folder / "job.zip"
    tidepool.run(folder / "job.toml", export=export, progress=False)
    words = [os.environ.get("TIDEPOOL_PROGRAM", "tidepool"), "outputs", str(export), "--json"]
    command = median_seconds(lambda: subprocess.run(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, check=True))
    package = median_seconds(lambda: tidepool.read_export(export)[name])
    print(f"{64 * rows:>9,} of {kind}: the command {command:.3f} s, the package {package:.3f} s")


with tempfile.TemporaryDirectory() as temporary:
    source = Path(__file__).parent / "tests/model.c"
    subprocess.run(["clang-19", "--target=wasm32-wasi", "-Wl,--stack-first", source, "-o", f"{temporary}/model.wasm"], check=True)
    for rows in 1, 32_768:
        compare(Path(temporary), "counts", "i64", rows)
        compare(Path(temporary), "shares", "f64", rows)
