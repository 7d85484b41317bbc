import os
from pathlib import Path

import nbclient
import nbformat
import pytest

import tidepool

PACKAGE = Path(__file__).parents[1]


def test_the_notebook_runs_a_study_whose_tables_agree(tmp_path: Path) -> None:
    notebook = nbformat.read(PACKAGE.parent / "examples/flood.ipynb", as_version=4)
    nbclient.NotebookClient(notebook).execute(cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(PACKAGE / "src")})

    with pytest.warns(tidepool.Caveat, match="nothing has checked its terrain's heights"):
        study = tidepool.Study(tmp_path / "valley/study-results")
    averages = study.scenarios()["average_annual_loss"]
    assert 0 < averages["raised-floors"] < averages["baseline"]
    for scenario, average in averages.items():
        assert study.table("buildings", scenario)["average_annual_loss"].sum() == pytest.approx(average, abs=60 * 0.01)  # each is in cents
        losses = study.losses().set_index(["scenario", "return_period"])["loss"]
        assert losses[scenario, 1000] == study.table("ept", scenario).query("ReturnPeriod == 1000")["Loss"].iloc[0]
    chances = study.flood_probability()
    assert (chances.shape, chances[0, 20], chances[10, 20]) == ((20, 40), 0, 1)

    (study.folder / "results.json").write_text("{}")
    with pytest.raises(tidepool.Error, match="a later run has replaced"):
        study.table("buildings")
