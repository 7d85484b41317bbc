import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_pip_installs_it(source: str, tmp_path: Path) -> None:
    def run(*words: str | Path) -> str:
        return subprocess.run(words, cwd=tmp_path, env=os.environ | {"PYTHONPATH": "site"}, check=True, stdout=subprocess.PIPE, text=True).stdout

    shutil.copytree(Path(__file__).parents[1], tmp_path / "python", ignore=shutil.ignore_patterns(".*", "build", "*.egg-info"))
    pip, offline = [sys.executable, "-m", "pip"], ["--no-index", "--no-deps", "--no-build-isolation"]
    if source == "wheel":
        run(*pip, "wheel", *offline, "./python")
        package = str(next(tmp_path.glob("*.whl")))
    else:
        run("git", "init")
        run("git", "add", "python")
        run("git", "-c", "user.name=test", "-c", "user.email=test@example.org", "commit", "-m", "Add the package")
        package = f"git+{tmp_path.as_uri()}#subdirectory=python"
    run(*pip, "install", *offline, "--target=site", package)
    assert run(sys.executable, "-c", "import tidepool; print(tidepool.__file__)") == f"{tmp_path}/site/tidepool/__init__.py\n"
    assert (tmp_path / "site/tidepool/py.typed").exists()
