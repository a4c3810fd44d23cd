"""Faults that a preloaded library gives to the processes that start inside a `with`."""

import glob
import os
import subprocess
from contextlib import AbstractContextManager
from pathlib import Path
from unittest.mock import patch

from rig import CONTROL, Rig, need


def compiled(rig: Rig, source: str, *options: str) -> str:
    """The path of a library that is made from this C."""
    library = str(rig.folder / "fault.so")
    subprocess.run(["cc", *options, "-shared", "-fPIC", "-xc", "-", "-o", library],
                   input=source.encode(), check=True)
    return library


def preloading(library: str, **settings: str) -> AbstractContextManager[object]:
    environment: AbstractContextManager[object] = patch.dict(
        os.environ, settings, LD_PRELOAD=library)
    return environment


def wrong_clock(offset: str) -> AbstractContextManager[object]:
    """The offset is like `+1h`. The control has none."""
    return faketime(FAKETIME="+0" if CONTROL else offset)


def clock_in(file: Path) -> AbstractContextManager[object]:
    """The file holds the offset, and is read again every second."""
    return faketime(FAKETIME_TIMESTAMP_FILE=str(file), FAKETIME_CACHE_DURATION="1")


def faketime(**settings: str) -> AbstractContextManager[object]:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    need(library, "libfaketime is not installed")
    return preloading(library[0], FAKETIME_DONT_FAKE_MONOTONIC="1",
                      FAKETIME_FORCE_MONOTONIC_FIX="0", **settings)
