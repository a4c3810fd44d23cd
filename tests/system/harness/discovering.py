"""An operator's discovery."""

import json
import zipfile
from pathlib import Path
from typing import Any

from rig import Domain


def discover(domain: Domain, *options: str) -> tuple[int, str, dict[str, Any]]:
    """The command's exit status, its words, and the zip's files by name."""
    file: Path = domain.folder / "discovered.zip"
    file.unlink(missing_ok=True)
    code, said = domain.serving().cli("discover", file, *options, check=False)
    if not file.exists():
        return code, said, {}
    with zipfile.ZipFile(file) as saved:
        return code, said, {name: json.loads(saved.read(name)) if name.endswith(".json")
                            else saved.read(name) for name in saved.namelist()}
