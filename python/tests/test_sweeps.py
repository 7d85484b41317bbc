from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

import tidepool
from tidepool._sheets import frame_of

JobFile = Callable[..., Path]


@pytest.mark.usefixtures("pool")
def test_a_table_has_exact_numbers(job_file: JobFile) -> None:
    path = job_file("sweep.factor = [1, 9007199254740993]", factor="{factor}")
    sweep = tidepool.submit_sweep(path)
    for table in sweep.table(), tidepool.run_sweep(path):
        assert table["factor"].tolist() == [1, 2**53 + 1]
        assert table["total.0"].tolist() == [4 * (2**63 - 1)] * 2
        assert table["total.2"].tolist() == [6, 6 * (2**53 + 1)]
        assert table["depth.mean"].tolist() == [1.5, 1.5]
        assert table["state"].tolist() == ["sealed"] * 2
    assert sweep.table(name="counts")["odd"].tolist()[3:5] == [7, 2**53 + 1]


def test_a_failed_variant_is_an_error_unless_allowed(job_file: JobFile) -> None:
    path = job_file("sweep.dry = [9, 2]", fails_at="{dry}")
    with pytest.raises(tidepool.Error, match=r"dry.*2\).*failed at shard 2"):
        tidepool.run_sweep(path)
    with pytest.warns(tidepool.Caveat, match="failed at shard 2"):
        table = tidepool.run_sweep(path, allow_failed=True)
    assert table["state"].tolist() == ["sealed", "failed"]
    assert table["total.0"].tolist() == [4 * (2**63 - 1), None]


@pytest.mark.usefixtures("pool")
def test_a_table_says_that_shards_are_missing(job_file: JobFile) -> None:
    path = job_file("may_fail = 1\nsweep.dry = [9, 2]", fails_at="{dry}")
    for read in tidepool.submit_sweep(path).table, lambda: tidepool.run_sweep(path):
        with pytest.warns(tidepool.Caveat, match="missing"):
            assert read()["failed_shards"].tolist() == [0, 1]


@pytest.mark.usefixtures("pool")
def test_a_table_says_that_it_is_only_screened(job_file: JobFile) -> None:
    sweep = tidepool.submit_sweep(job_file("assurance = 'screening'\nsweep.factor = [1, 2]", factor="{factor}"))
    with pytest.warns(tidepool.Caveat, match="screened, not sealed"):
        sweep.table()


def test_a_parameter_cannot_pass_for_the_count_of_failed_shards(job_file: JobFile) -> None:
    with pytest.raises(tidepool.Error, match="a column of its own"):
        tidepool.run_sweep(job_file("may_fail = 1\nsweep.failed_shards = [9, 2]", fails_at="{failed_shards}"))


def test_a_list_of_quantiles_reaches_the_command_whole(job_file: JobFile) -> None:
    with pytest.raises(tidepool.Error, match=r'invalid argument "0\.5,7\.0,0\.9"'):
        tidepool.run_sweep(job_file(), quantiles=np.array([0.5, 7, 0.9]))


@pytest.mark.parametrize("cell", ["007", "1.10", "1e3", "NA", "nan", "1_000", " 1", "1\n2", "٣"])
def test_a_name_that_looks_like_a_number_stays_text(cell: str) -> None:
    assert frame_of(["name"], [["1"], [cell]])["name"].tolist() == ["1", cell]


@pytest.mark.parametrize("cells", [["1", "1.0"], ["9007199254740993", "0.5"], ["0.1", "0.10000000000000001"]])
def test_parameters_that_floats_would_change_stay_text(cells: list[str]) -> None:
    assert frame_of(["name"], [[cell] for cell in cells])["name"].tolist() == cells


def test_every_number_that_the_command_writes_is_read() -> None:
    cells = ["-0", "-0.0", "3", "0.1", "1e+15", "-1.5e-07", "+Inf", ""]
    assert str(frame_of(["x"], [[cell] for cell in cells])["x"].tolist()) == "[-0.0, -0.0, 3.0, 0.1, 1000000000000000.0, -1.5e-07, inf, nan]"
