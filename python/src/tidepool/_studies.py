"""Flood studies."""

from __future__ import annotations

import json
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from ._command import Error, Filename, Json, command, warn
from ._outputs import Array

if TYPE_CHECKING:
    import pandas as pd

_GRID_HEADER_LINES = 6


class Study:
    """The results of a flood study. `Study(folder)` reads those of an earlier run. `results` is all of its results.json."""

    def __init__(self, folder: Filename) -> None:
        self.folder = Path(folder).absolute()
        self._text = self._read_results()
        self.results: Json = json.loads(self._text)
        self.report = self.folder / "report.html"
        if unchecked := self.results.get("unchecked"):
            warn(f"{self.results['name']}: nothing has checked its terrain's {' or '.join(unchecked)}, so its losses may be far out")

    def __repr__(self) -> str:
        sealed = "sealed" if self.results["sealed"] else "not sealed"
        return f"<Study {self.results['name']!r} of {self.results['years']:,} years, {sealed}, in {self.folder}>"

    def scenarios(self) -> pd.DataFrame:
        """Return a row for each scenario, with its average annual loss, the errors of that, and its difference from the baseline."""
        import pandas as pd

        figures = [{key: value for key, value in scenario.items() if not isinstance(value, list)} for scenario in self.results["scenarios"]]
        return pd.json_normalize(figures).set_index("name").rename_axis("scenario")

    def losses(self) -> pd.DataFrame:
        """Return a row for each scenario and return period. Where a levee begins to fail, `leap.low` and `leap.high` stand for `loss`."""
        import pandas as pd

        rows = [{"scenario": scenario["name"]} | loss for scenario in self.results["scenarios"] for loss in scenario.get("losses") or []]
        return pd.json_normalize(rows)

    def table(self, name: str, scenario: str = "baseline") -> pd.DataFrame:
        """Return one of a scenario's tables: "buildings", "damage", "categories", "ept" or "palt"."""
        import pandas as pd

        path = self._path(scenario, f"{name}.csv")
        return pd.read_csv(
            path, dtype={"id": str, "occtype": str, "category": str}, keep_default_na=False, na_values=[""], float_precision="round_trip"
        )

    def flood_probability(self, scenario: str = "baseline") -> Array:
        """Return each cell's chance of being wet in a year, with the north first, and NaN where there is no terrain."""
        chances = np.loadtxt(self._path(scenario, "flood_probability.asc"), skiprows=_GRID_HEADER_LINES, ndmin=2)
        return np.where(chances < 0, np.nan, chances)

    def _read_results(self) -> bytes:
        return (self.folder / "results.json").read_bytes()

    def _path(self, scenario: str, name: str) -> Path:
        if self._read_results() != self._text:
            raise Error(f"a later run has replaced the results in {self.folder}: read those with Study(folder), or give each run its own output")
        return self.folder / "scenarios" / scenario / name


def run_study(study_file: Filename, *, progress: bool = True, **flags: object) -> Study:
    """Run a study on the pool, or with `local=True` on this machine. The other flags are `years` and `output`, the results' folder."""
    if flags.get("draft"):
        raise Error('a draft has no tables: call command("flood", "run", study_file, draft=True)')
    return Study(Path(command("flood", "run", Path(study_file).absolute(), progress=progress, **flags)["report"]).parent)
