"""`discover` saves conversations under names that are one folder on Windows or macOS.

`plan` and `Plan` are two conversations, and so is `plan.`. Unpacked where case does not count, or a
last dot is dropped, one overwrites the others. With --control the names differ in more than that.

Tags: known issue
"""

import subprocess
import zipfile

from rig import CONTROL, Rig, main


def story(rig: Rig) -> str | None:
    alpha = rig.domain("alpha.test", 1)
    rig.federate()
    alpha.add("ann")
    names = ["plan", "plan2", "plan3"] if CONTROL else ["plan", "Plan", "plan."]
    for name in names:
        alpha.create("ann", name)
    saved = alpha.folder / "all.zip"
    alpha.serving().cli("discover", saved)
    entries = [name for name in zipfile.ZipFile(saved).namelist() if name != "index.json"]
    on_windows = {tuple(part.lower().rstrip(". ") for part in name.split("/")) for name in entries}
    subprocess.run(["unzip", "-qoLL", saved, "-d", alpha.folder / "out"], check=True)
    caseless = list((alpha.folder / "out").rglob("conversation.json"))
    if len(on_windows) == len(caseless) == len(names):
        return None
    return f"{entries} are {len(caseless)} files without case, and {len(on_windows)} on Windows"


main(story)
