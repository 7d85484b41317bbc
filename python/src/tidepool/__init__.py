"""Run Tidepool's jobs, sweeps and flood studies, and read their results as numpy arrays and pandas frames.

Every call runs the `tidepool` command and reads its JSON, so it has that command's checks, retries and hashes.

    result = tidepool.submit("job.toml").wait()
    result["building_loss"]

pandas and tqdm are imported only where they are used, since that takes longer than most commands do.
"""

from ._command import Caveat, Error, command
from ._jobs import Job, read_export, run, submit
from ._outputs import Result
from ._studies import Study, run_study
from ._sweeps import Sweep, run_sweep, submit_sweep

__all__ = [
    "Caveat",
    "Error",
    "Job",
    "Result",
    "Study",
    "Sweep",
    "command",
    "read_export",
    "run",
    "run_study",
    "run_sweep",
    "submit",
    "submit_sweep",
]
