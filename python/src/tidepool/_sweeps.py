"""Sweeps, on a pool or on this machine."""

from __future__ import annotations

from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from ._command import Error, Filename, command, warn
from ._sheets import frame_of

if TYPE_CHECKING:
    import pandas as pd


@dataclass(frozen=True)
class Sweep:
    """A sweep on the pool. `Sweep(id)` finds one that was submitted earlier."""

    id: str

    def table(self, *, wait: bool = True, allow_failed: bool = False, progress: bool = True, **flags: object) -> pd.DataFrame:
        """Return a row for each variant, or with `name="OUTPUT"` all rows of that output.

        A variant that failed or is disputed raises Error, unless `allow_failed` makes that a warning. Its column `state` then says so.
        """
        return _table(("table", self.id), flags | {"wait": wait}, allow_failed, progress)

    def cancel(self) -> None:
        """Stop every unfinished variant for good."""
        command("sweep", "cancel", self.id)


def submit_sweep(sweep_file: Filename, *, progress: bool = True, **flags: object) -> Sweep:
    """Give all variants to the pool. The flags are those of `tidepool sweep submit`, such as `id="levees"`."""
    return Sweep(command("sweep", "submit", Path(sweep_file).absolute(), progress=progress, **flags)["sweep"])


def run_sweep(sweep_file: Filename, *, allow_failed: bool = False, progress: bool = True, **flags: object) -> pd.DataFrame:
    """Compute all variants on this machine, and return the table of `Sweep.table`. The flags are those of `tidepool sweep run`."""
    return _table(("run", Path(sweep_file).absolute()), flags, allow_failed, progress)


def _table(words: tuple[Filename, ...], flags: dict[str, object], allow_failed: bool, progress: bool) -> pd.DataFrame:
    try:
        sheet = command("sweep", *words, progress=progress, **flags)
    except Error as error:
        if not allow_failed or "header" not in error.answer:
            raise
        warn(str(error), *error.caveats)
        sheet = error.answer
    return frame_of(sheet["header"], sheet["rows"] or [], texts=("state", "job", "result_hash"))
