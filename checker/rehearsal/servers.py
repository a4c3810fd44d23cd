"""The processes of a federation that `lattice up` has set up, each under our own control."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from checker.churn.domain import Domain

PATIENCE_S = 120
# Nine nodes share the machine.
ENVIRONMENT = {"LATTICE_JAVA_OPTS": "-XX:ActiveProcessorCount=1 -XX:MaxRAM=4g", **os.environ}


class Server:
    """A node or a relay."""

    def __init__(self, program: Path, command: str, configuration: Path) -> None:
        self.program = program
        self.configuration = configuration
        self._command = command
        self.start()

    def start(self) -> None:
        with self.configuration.with_suffix(".log").open("a") as log:
            self._process = subprocess.Popen(
                [self.program, self._command, self.configuration],
                stdout=log,
                stderr=log,
                env=ENVIRONMENT,
            )

    def stop(self, how: signal.Signals) -> None:
        self._process.send_signal(how)
        self._process.wait()

    def pause(self, seconds: float) -> None:
        self._process.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self._process.send_signal(signal.SIGCONT)

    def status(self, *options: str) -> subprocess.CompletedProcess[str]:
        """As its operator would ask."""
        command = [self.program, "status", "--config", self.configuration, *options]
        return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)

    def await_domain(self) -> None:
        if self.status("--wait", str(PATIENCE_S)).returncode:
            raise TimeoutError(f"{self.configuration}: {self.status().stdout}")


class Servers:
    def __init__(self, program: Path, folder: Path) -> None:
        up = subprocess.Popen([program, "up", "--dir", folder], stdout=subprocess.PIPE, text=True)
        ready = any(line.startswith("Ready") for line in up.stdout or ())
        described = json.loads((folder / "federation.json").read_text()) if ready else None
        up.terminate()
        up.communicate()
        if described is None:
            raise OSError(f"{program} up failed")
        self.relays = [
            Server(program, "relay", path) for path in sorted(folder.glob("relay/shard*.toml"))
        ]
        self.nodes = {
            Domain(Path(each["configs"][0])): [
                Server(program, "node", Path(path)) for path in each["configs"]
            ]
            for each in described["domains"]
        }

    def await_all(self) -> None:
        for nodes in self.nodes.values():
            nodes[0].await_domain()

    def stop(self) -> None:
        for server in [*self.relays, *(node for nodes in self.nodes.values() for node in nodes)]:
            server.stop(signal.SIGKILL)
