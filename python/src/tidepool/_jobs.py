"""Jobs, on a pool or on this machine."""

from __future__ import annotations

import csv
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from ._command import Filename, Json, call, command
from ._outputs import Result, caveats_of, decode_job
from ._sheets import frame_of

if TYPE_CHECKING:
    import pandas as pd


@dataclass(frozen=True)
class Job:
    """A job on the pool. `Job(id)` finds one that was submitted earlier."""

    id: str

    def status(self) -> Json:
        """Return the job as it is now. Like every other call, this raises Error if it failed, was cancelled or is disputed."""
        return command("status", self.id)

    def wait(self, *, progress: bool = True) -> Result:
        """Wait through any outage until the job ends. If you interrupt this, the job goes on."""
        return Result(call(("wait", self.id), {}, progress, decode_job))

    def outputs(self, name: str | None = None) -> Result:
        """Return all outputs or one, without waiting. They are provisional while the job runs."""
        return Result(call(("outputs", self.id), {"name": name}, False, decode_job))

    def tables(self, **flags: object) -> dict[str, pd.DataFrame]:
        """Return each output as `outputs --tables` shows it, with means and their errors, and a histogram's `quantiles`, worked out."""
        with tempfile.TemporaryDirectory() as folder:
            saved = command("outputs", self.id, tables=folder, progress=False, **flags)
            frames = {Path(path).stem: _read_table(Path(path)) for path in saved["files"] or []}
        for frame in frames.values():
            frame.attrs["caveats"] = caveats_of(saved)
        return frames

    def save_files(self, folder: Filename, *, progress: bool = True) -> None:
        """Write each file that the job kept as FOLDER/NAME/INDEX."""
        command("outputs", self.id, files=folder, progress=progress)

    def cancel(self) -> None:
        """Stop the job for good."""
        command("job", "cancel", self.id)


def _read_table(path: Path) -> pd.DataFrame:
    with path.open(encoding="utf-8", newline="") as file:
        header, *rows = csv.reader(file)
    return frame_of(header, rows)


def submit(job_file: Filename, *, progress: bool = True, **flags: object) -> Job:
    """Give a job to the pool. The flags are those of `tidepool submit`, such as `label=["levee"]` or `key="run-7"`."""
    return Job(command("submit", Path(job_file).absolute(), progress=progress, **flags)["job"])


def run(job_file: Filename, *, progress: bool = True, **flags: object) -> Result:
    """Compute a job on this machine. The flags are those of `tidepool run`, such as `cores=4` or `files="kept"`."""
    return Result(call(("run", Path(job_file).absolute()), flags, progress, decode_job))


def read_export(export: Filename, **flags: object) -> Result:
    """Return the outputs that an export holds, without computing them again. `columns="job.toml"` names their columns."""
    return Result(call(("outputs", Path(export).absolute()), flags, False, decode_job))
