import json
import math
import os
import random
import signal
import struct
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import tidepool
from tidepool._outputs import decode_job

JobFile = Callable[..., Path]


def test_outputs_are_exact(job_file: JobFile) -> None:
    result = tidepool.run(job_file())
    assert result["total"].tolist() == [[4 * (2**63 - 1), -4 * 2**63, 6]]
    assert result.frame("total").iloc[0, 0] == 4 * (2**63 - 1)
    assert result["lowest"].tobytes() == struct.pack("4d", -0.0, 0.1, 5e-324, 3)
    assert result["shares"].tobytes() == (np.arange(8) / 7).tobytes()
    assert result["counts"].dtype == np.int64
    assert result.frame("counts").to_dict("list") == {"even": [0, 2, 4, 6], "odd": [1, 3, 5, 7]}
    assert result.frame("none").to_dict("list") == {"x": [], "y": []}
    assert "report" not in result


def test_a_sum_of_an_output_cannot_wrap(job_file: JobFile) -> None:
    result = tidepool.run(job_file(factor=2**60 + 1))
    assert result["counts"].sum() == 28 * (2**60 + 1)
    assert result.frame("counts")["odd"].sum() == 16 * (2**60 + 1)


@pytest.mark.usefixtures("pool")
def test_a_pool_gives_what_run_and_the_export_do(job_file: JobFile, tmp_path: Path) -> None:
    job = tidepool.submit(job_file(), label=["a b", "--c"], key="once")
    assert tidepool.submit(job_file(), label=["a b", "--c"], key="once") == job
    result, local = job.wait(), tidepool.run(job_file())
    assert result.info["result_hash"] == local.info["result_hash"]
    assert sorted(job.status()["labels"]) == ["--c", "a b"]
    assert list(job.outputs("total")) == ["total"]
    assert job.tables()["depth.mean"][["count", "mean"]].to_numpy().tolist() == [[4, 1.5]]
    job.save_files(tmp_path / "kept")
    assert (tmp_path / "kept/report/3").read_text() == "a report"
    tidepool.command("export", job.id, output=tmp_path / "job.zip")
    for other in result, tidepool.read_export(tmp_path / "job.zip", columns=job_file()):
        assert all(other.frame(name).equals(local.frame(name)) for name in local)


@pytest.mark.usefixtures("pool")
def test_a_failed_job_gives_no_outputs(job_file: JobFile) -> None:
    job = tidepool.submit(job_file(fails_at=2))
    for read in job.wait, job.outputs, lambda: tidepool.run(job_file(fails_at=2)):
        with pytest.raises(tidepool.Error, match="failed at shard 2") as raised:
            read()
        assert raised.value.answer["log"] == "the pond ran dry\n"
    with pytest.raises(tidepool.Error, match="failed at shard 2"):
        job.tables()


@pytest.mark.usefixtures("pool")
def test_every_way_to_the_outputs_says_that_shards_are_missing(job_file: JobFile, tmp_path: Path) -> None:
    path = job_file("may_fail = 1", fails_at=2)
    job = tidepool.submit(path)
    results = [job.wait(), job.outputs(), tidepool.run(path)]
    tidepool.command("export", job.id, output=tmp_path / "job.zip")
    for result in *results, tidepool.read_export(tmp_path / "job.zip"):
        assert result.failed_shards == [2]
        assert "1 of its 4 shards failed" in repr(result)
        with pytest.warns(tidepool.Caveat, match="missing"):
            assert result["total"][0, 2] == 0 + 1 + 3
        with pytest.warns(tidepool.Caveat, match="missing"):
            assert "missing" in result.frame("counts").attrs["caveats"][0]
    for read in job.tables, lambda: job.save_files(tmp_path / "kept"):
        with pytest.warns(tidepool.Caveat, match="missing"):
            read()


@pytest.mark.usefixtures("pool")
def test_screened_outputs_say_so(job_file: JobFile) -> None:
    result = tidepool.submit(job_file("assurance = 'screening'")).wait()
    with pytest.warns(tidepool.Caveat, match="screened, not sealed") as caught:
        result.frame("total")
    assert caught[0].filename == __file__


def test_a_refusal_names_its_cause(job_file: JobFile, monkeypatch: pytest.MonkeyPatch) -> None:
    with pytest.raises(tidepool.Error, match="sharts"):
        tidepool.run(job_file("sharts = 1"))
    with pytest.raises(tidepool.Error, match="unknown flag: --corse"):
        tidepool.run(job_file(), corse=1)
    monkeypatch.setenv("TIDEPOOL_PROGRAM", "/no/tidepool")
    with pytest.raises(tidepool.Error, match="set TIDEPOOL_PROGRAM"):
        tidepool.run(job_file())


@pytest.mark.usefixtures("pool")
def test_a_wait_shows_a_bar_and_can_be_interrupted(job_file: JobFile, monkeypatch: pytest.MonkeyPatch) -> None:
    job = tidepool.submit(job_file(shards=1_000_000, rows=0))
    shown = list[str]()

    class Screen:
        def write(self, text: str) -> None:
            if "/1000000" in text and not shown:
                shown.append(text)
                os.kill(os.getpid(), signal.SIGINT)

        def flush(self) -> None:
            pass

    monkeypatch.setattr("sys.stderr", Screen())
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a shell's background job starts with it ignored
    with pytest.raises(KeyboardInterrupt):
        job.wait()
    assert "shards:" in shown[0]
    assert job.status()["state"] == "running"
    assert "provisional" in job.outputs().caveats[0]
    job.cancel()
    with pytest.raises(tidepool.Error, match="was cancelled"):
        job.wait()


def test_outputs_are_read_as_package_json_reads_them() -> None:
    draw = random.Random(1)

    def cell(is_integer: bool, bits: int) -> object:
        if is_integer:
            return str(draw.choice([-1, 1]) * draw.choice([draw.getrandbits(bits), 2**bits - 1, 2**bits]))
        (value,) = struct.unpack("d", draw.randbytes(8))
        return draw.choice([value, 3, -0.0]) if math.isfinite(value) else 0

    for _ in range(500):
        outputs = {}
        for name in draw.sample(["a", "outputs", "b.c-1"], draw.randrange(4)):
            is_integer, bits, length = draw.random() < 0.5, draw.randrange(50, 70), draw.randrange(1, 4)
            outputs[name] = [[cell(is_integer, bits) for _ in range(length)] for _ in range(draw.randrange(4))]
        rest = {"name": '"outputs":{"x":[[1]]}', "columns": {"outputs": ["]]"]}}
        job = decode_job(json.dumps(draw.choice([rest | {"outputs": outputs}, {"outputs": outputs} | rest]), separators=(",", ":")).encode())
        want = {name: [[int(c) if isinstance(c, str) else float(c) for c in row] for row in rows] for name, rows in outputs.items()}
        assert repr({name: array.tolist() for name, array in job.pop("outputs").items()}) == repr(want)
        assert job == rest
