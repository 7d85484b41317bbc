"""A job's outputs as arrays and frames."""

from __future__ import annotations

import json
import re
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ._command import Json, warn

if TYPE_CHECKING:
    import pandas as pd

Array = NDArray[Any]

_OUTPUTS = b'"outputs":{'
_KEPT_FILES = re.compile(rb'\[\["[0-9a-f]{64}"')
_DIGITS_THAT_FIT = 18  # in an int64, whatever they are


def decode_job(text: bytes) -> Json:
    """Read a job's JSON, with an array for each output. Kept files have only a hash there, and are left out.

    Package json would make an object of each of millions of values, so numpy reads the outputs instead. The command
    writes them without spaces, and their key cannot be mistaken: inside a text, its quotes would have backslashes.
    """
    key = text.find(_OUTPUTS)
    if key < 0:
        return dict(json.loads(text))
    at = key + len(_OUTPUTS)
    end = text.index(b"}", at)
    job: Json = json.loads(text[:at] + text[end:])
    while at < end:
        first = text.index(b":", at) + 1
        last = first + 2 if text.startswith(b"[]", first) else text.index(b"]]", first) + 2
        if not _KEPT_FILES.match(text, first):
            job["outputs"][json.loads(text[at : first - 1])] = _array(text[first:last])
        at = last + 1
    return job


def _array(rows: bytes) -> Array:
    cells = rows.translate(None, b'[]"')
    if not cells:
        return np.empty((0, 0))
    values = read_integers(cells) if rows.startswith(b'[["') else np.fromstring(cells, np.float64, sep=",")
    return values.reshape(rows.count(b"[") - 1, rows.count(b",", 0, rows.index(b"]")) + 1)


def read_integers(cells: bytes) -> Array:
    """Read integers between commas. They are int64 if no sum of them can wrap, which numpy would not report, and otherwise Python's own."""
    commas = np.flatnonzero(np.frombuffer(cells, np.uint8) == ord(","))
    longest = np.diff(commas, prepend=-1, append=len(cells)).max() - 1
    integers = np.fromstring(cells, np.int64, sep=",") if longest <= _DIGITS_THAT_FIT else np.array(list(map(int, cells.split(b","))), dtype=object)
    # The limit is half of the true one, which leaves room for the rounding of this sum.
    return integers.astype(np.int64 if np.abs(integers.astype(np.float64)).sum() < 2.0**62 else object, copy=False)


def caveats_of(job: Json) -> list[str]:
    """Say in what ways a job's outputs are less than its whole, sealed result."""
    caveats = []
    if failed := job.get("failed_shards"):
        shown = ", ".join(map(str, failed[:5])) + (", ..." if len(failed) > 5 else "")
        caveats.append(f"{len(failed):,} of its {job['shards']:,} shards failed, and are missing from its outputs: {shown}")
    if job["state"] == "screened":
        caveats.append("its outputs are screened, not sealed")
    elif job["state"] in ("running", "paused"):
        caveats.append(f"its outputs are provisional, and cover its first {job.get('provisional_shards', 0):,} shards")
    return [f"job {job['job']}: {caveat}" for caveat in caveats]


class Result(Mapping[str, Array]):
    """A job's outputs by name, each an array of rows. Reading one warns of each of `caveats`.

    `info` has the rest of the job's JSON, such as `result_hash`.
    """

    def __init__(self, job: Json) -> None:
        self._arrays: dict[str, Array] = job.pop("outputs", {})
        self.info = job
        self.failed_shards: list[int] = job.get("failed_shards", [])
        self.caveats = caveats_of(job)

    def __getitem__(self, name: str) -> Array:
        if name not in self._arrays:
            raise KeyError(f"{name} is not among the job's outputs of numbers: {', '.join(self) or 'it has none so far'}")
        warn(*self.caveats)
        array = self._arrays[name]
        return array if len(array) else array.reshape(0, len(self._columns(name) or ()))

    def __contains__(self, name: object) -> bool:
        return name in self._arrays

    def __iter__(self) -> Iterator[str]:
        return iter(self._arrays)

    def __len__(self) -> int:
        return len(self._arrays)

    def __repr__(self) -> str:
        shapes = ", ".join(f"{name} {array.shape}" for name, array in self._arrays.items())
        return "\n".join([f"<Result of job {self.info['job']}, {self.info['state']}: {shapes}>", *self.caveats])

    def frame(self, name: str) -> pd.DataFrame:
        """Return an output with the job file's names for its columns."""
        import pandas as pd

        array, names = self[name], self._columns(name)
        # The names of means are those of groups of columns.
        frame = pd.DataFrame(array, columns=names if names and len(names) == array.shape[1] else None, dtype=array.dtype, copy=True)
        frame.attrs["caveats"] = self.caveats
        return frame

    def _columns(self, name: str) -> list[str] | None:
        names: list[str] | None = self.info.get("columns", {}).get(name)
        return names
