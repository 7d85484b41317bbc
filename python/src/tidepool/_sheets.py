"""The command's tables, whose cells are all texts, as frames."""

from __future__ import annotations

import re
from collections.abc import Collection, Sequence
from typing import TYPE_CHECKING

import numpy as np

from ._outputs import Array, read_integers

if TYPE_CHECKING:
    import pandas as pd

# These are numbers as the command writes them, one on each line. A name such as 007 or 1.10 is none.
_INTEGERS = re.compile(r"(?:(?:0|-?[1-9][0-9]*)?\n)*+")
_NUMBERS = re.compile(r"(?:(?:-?(?:0|[1-9][0-9]*)(?:\.0|\.[0-9]*[1-9])?(?:e[-+][0-9]+)?|[-+]Inf)?\n)*+")
_LONG_INTEGER = re.compile(r"^-?[0-9]{16,}$", re.MULTILINE)


def frame_of(header: Sequence[str], rows: Sequence[Sequence[str]], texts: Collection[str] = ()) -> pd.DataFrame:
    """Return a frame in which each column of numbers has their type, but for those named in `texts`."""
    import pandas as pd

    columns = {}
    for i, name in enumerate(header):
        cells = [row[i] for row in rows]
        values = None if name in texts else _numbers(cells)
        columns[i] = pd.Series(cells) if values is None else pd.Series(values, dtype=values.dtype)
    return pd.DataFrame(columns).set_axis(list(header), axis="columns")


def _numbers(cells: list[str]) -> Array | None:
    """An empty cell is a number that is not known. That is None among integers, since a NaN would round them to floats."""
    lines = "\n".join(cells) + "\n"
    if lines.count("\n") > max(len(cells), 1):
        return None
    if any(cells) and _INTEGERS.fullmatch(lines):
        return read_integers(",".join(cells).encode()) if all(cells) else np.array([int(cell) if cell else None for cell in cells], dtype=object)
    if not _NUMBERS.fullmatch(lines):
        return None
    floats = np.array([float(cell or "nan") for cell in cells])
    # A sweep's parameters are as the user typed them, and floats could round one, or make two alike.
    is_rounded = any(int(cell) != float(cell) for cell in _LONG_INTEGER.findall(lines))
    return None if is_rounded or len(np.unique(floats.view(np.int64))) < len(set(cells) - {"-0"}) else floats
