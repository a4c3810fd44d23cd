"""A host whose blank history has exclamation marks for all text."""

import os
import shutil
import subprocess
import zipfile
from pathlib import Path

from rig import LATTICE, need

BLANKS = "org/lattice/document/Blanks"
CHANGES = {" when erased.test(edit.message())": "", '"*".repeat': '"!".repeat'}


def forger(folder: Path) -> str:
    """The launcher of a copy of this build, with those changes."""
    shutil.copytree(Path(LATTICE).resolve().parent.parent, folder)
    source = Path(f"document/src/main/java/{BLANKS}.java").read_text()
    for honest, forged in CHANGES.items():
        need(honest in source, f"Blanks no longer has {honest}")
        source = source.replace(honest, forged)
    (folder / "Blanks.java").write_text(source)
    tools = os.environ["JAVA_HOME"] + "/bin/" if "JAVA_HOME" in os.environ else ""
    subprocess.run([tools + "javac", "-cp", "lib/*", "-d", "forged", "Blanks.java"], cwd=folder,
                   check=True)
    jar = next(jar for jar in folder.glob("lib/lattice-*.jar")
               if zipfile.Path(jar, f"{BLANKS}.class").exists())
    subprocess.run([tools + "jar", "--update", "--file", jar, "-C", "forged", "."], cwd=folder,
                   check=True)
    return str(folder / "bin/lattice")
