"""The tests use the real command, a real pool and a real kernel."""

import os
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

TESTS = Path(__file__).parent
OUTPUTS = """
[outputs]
total = { type = "i64", length = 3, reduce = "sum" }
lowest = { type = "f64", length = 4, reduce = "min" }
"depth.mean" = { type = "f64", length = 3, reduce = "sum" }
counts = { type = "i64", length = 2, reduce = "concat", columns = ["even", "odd"] }
shares = { type = "f64", length = 2, reduce = "concat" }
none = { type = "f64", length = 2, reduce = "concat", columns = ["x", "y"] }
report = { reduce = "files" }
"""


@pytest.fixture(scope="session", autouse=True)
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    if not (folder := os.environ.get("TIDEPOOL_TEST_PROGRAMS")):
        folder = str(tmp_path_factory.mktemp("programs"))
        subprocess.run(["go", "build", "-o", folder, "./cmd/tidepool"], cwd=TESTS.parents[1], check=True)
    os.environ["TIDEPOOL_PROGRAM"] = str(path := Path(folder, "tidepool"))
    return path


@pytest.fixture(scope="session")
def kernel(tmp_path_factory: pytest.TempPathFactory) -> Path:
    if not shutil.which("clang-19"):
        pytest.skip("clang-19 is not installed")
    path = tmp_path_factory.mktemp("kernel") / "model.wasm"
    subprocess.run(["clang-19", "--target=wasm32-wasi", "-Wl,--stack-first", TESTS / "model.c", "-o", path], check=True)
    return path


@pytest.fixture
def job_file(kernel: Path, tmp_path: Path) -> Callable[..., Path]:
    def write(settings: str = "", shards: int = 4, rows: int = 1, factor: object = 1, fails_at: object = -1) -> Path:
        path = tmp_path / "a job.toml"
        path.write_text(f"kernel = '{kernel}'\nargs = ['{rows}', '{factor}', '{fails_at}']\nseed = 1\nshards = {shards}\n{settings}\n{OUTPUTS}")
        return path

    return write


@pytest.fixture(scope="session")
def pool(program: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    folder = tmp_path_factory.mktemp("pool")
    with subprocess.Popen([program, "up", "--dir", folder, "--coordinators=1", "--agents=3"]) as process:
        try:
            while not (folder / "pool.json").exists():
                assert process.poll() is None
                time.sleep(0.05)
            os.environ["TIDEPOOL_CONFIG"] = str(folder / "analyst.toml")
            yield
        finally:
            process.terminate()
