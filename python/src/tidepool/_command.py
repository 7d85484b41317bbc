"""Runs the command, and turns what it says into a bar, warnings and an exception."""

import json
import os
import subprocess
import sys
import threading
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Filename = str | os.PathLike[str]

_MOST_CAVEATS = 10  # since each of a sweep's thousands of variants may have one


class Error(Exception):
    """A refusal, or a job that failed, was cancelled or is disputed. `answer` is the command's JSON, such as the job with its log."""

    def __init__(self, message: str, answer: Json | None = None, caveats: Sequence[str] = ()) -> None:
        super().__init__(message)
        self.answer, self.caveats = answer or {}, caveats


class Caveat(UserWarning):
    """Something to know before you use a result, such as that shards are missing from it."""


# Python would show a text only once for each line of code, though a loop may get it from many jobs. The user's own filters come first.
warnings.filterwarnings("always", category=Caveat, append=True)


def warn(*caveats: str) -> None:
    """Give one warning for all, at the user's own line, however deep in this package the call is."""
    if len(caveats) > _MOST_CAVEATS:
        caveats = (*caveats[:_MOST_CAVEATS], f"and {len(caveats) - _MOST_CAVEATS:,} more warnings")
    level, frame = 1, sys._getframe()
    while frame.f_back and Path(frame.f_code.co_filename).parent == Path(__file__).parent:
        level, frame = level + 1, frame.f_back
    if caveats:
        warnings.warn("\n".join(caveats), Caveat, stacklevel=level)


def command(*words: Filename, progress: bool = True, **flags: object) -> Json:
    """Run any command, and return its JSON: `command("job", "list", label="levee")` is `tidepool job list --label levee --json`.

    A flag that is None is left out, and one that is a list is repeated.
    """
    return call(words, flags, progress)


def call(words: tuple[Filename, ...], flags: dict[str, object], progress: bool, decode: Callable[[bytes], Json] = json.loads) -> Json:
    program = os.environ.get("TIDEPOOL_PROGRAM", "tidepool")
    try:
        process = subprocess.Popen(
            [program, *words, "--json", *_spell(flags)],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            env=os.environ | {"TIDEPOOL_PROGRESS": "json"},
        )
    except OSError as error:
        raise Error(f"cannot run {program} ({error.strerror}): put it on the PATH, or set TIDEPOOL_PROGRAM to its path") from None

    assert process.stdout and process.stderr
    stdout, printed = process.stdout, list[bytes]()
    reader = threading.Thread(target=lambda: printed.append(stdout.read()))
    reader.start()
    with process:
        try:
            caveats, complaint = _follow((line.decode(errors="replace") for line in process.stderr), progress)
            process.wait()
        finally:
            process.terminate()  # which does nothing unless Python was interrupted. A pool's job goes on.
            reader.join()

    if process.returncode == 0:
        warn(*caveats)
        return decode(printed[0])
    answer = decode(printed[0]) if printed[0].endswith(b"}\n") else {}
    raise Error(complaint or f"{program} ended with the status {process.returncode}", answer, caveats)


def _spell(flags: dict[str, object]) -> Iterator[str]:
    for name, given in flags.items():
        values = list(given) if isinstance(given, Iterable) and not isinstance(given, str) else [given]
        if name == "quantiles" and given is not None:  # of which the command would take only the last
            values = [",".join(map(str, values))]
        for value in values:
            if value is not None:
                yield f"--{name.replace('_', '-')}={os.fspath(value) if isinstance(value, os.PathLike) else value}"


def _follow(lines: Iterator[str], progress: bool) -> tuple[list[str], str]:
    """Show what a running command says. Return its warnings, and its reason if it fails."""
    caveats, bar = list[str](), _Bar()
    try:
        for line in lines:
            if line.startswith('{"progress":'):
                if progress:
                    bar.show(json.loads(line))
            elif line.startswith("warning: "):
                caveats.append(line.removeprefix("warning: ").strip())
            elif line.startswith("tidepool: "):
                return caveats, "".join([line.removeprefix("tidepool: "), *lines]).strip()
            else:
                print(line, end="", file=sys.stderr)
    finally:
        bar.close()
    return caveats, ""


class _Bar:
    """One bar, which shows each stage of a command in turn."""

    def __init__(self) -> None:
        self._stage: object = None
        self._bar: Any = None

    def show(self, step: Json) -> None:
        from tqdm import tqdm  # and not tqdm.auto, whose widget needs more packages

        if self._stage != (stage := (step["progress"], step["total"])):
            self.close()
            self._stage, self._bar = stage, tqdm(desc=step["progress"], total=step["total"], initial=step["done"], unit="", leave=False)
        self._bar.n = step["done"]
        self._bar.set_postfix_str(step["note"])

    def close(self) -> None:
        if self._bar is not None:
            self._bar.close()
