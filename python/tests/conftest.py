"""A real site on this machine, started by the `tutti` that is on PATH."""

import contextlib
import fcntl
import json
import os
import signal
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import tutti

SITE_FILE = """
name = "trial"

[policy.users]
ann = { max_jobs = 1 }

[[cluster]]
name = "ash"
nodes = [{ names = "ash[1-8]", cpus = 1, memory = "1G" }]

[[cluster]]
name = "birch"
nodes = [{ names = "birch[1-8]", cpus = 1, memory = "1G" }]
"""


class Site:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.credential = folder / "credential.pem"

    def run(self, *args: str | Path) -> str:
        return subprocess.run(["tutti", *args, "--dir", self.folder], stdout=subprocess.PIPE, text=True, check=True).stdout

    def leader(self, scheduler: str) -> int:
        statuses = json.loads(self.run("clusters", "--json", "--timeout", "1m"))
        return next(int(status["leader"]) for status in statuses if status["name"] == scheduler)

    def pid(self, scheduler: str, replica: int) -> int:
        """A process holds a lock in its folder."""
        flock = struct.Struct("hhqqi4x")
        with (self.folder / "processes" / f"{scheduler}-replica-{replica}" / "lock").open() as lock:
            kind, _, _, _, pid = flock.unpack(fcntl.fcntl(lock, fcntl.F_GETLK, flock.pack(fcntl.F_WRLCK, 0, 0, 0, 0)))
        assert kind != fcntl.F_UNLCK
        assert pid > 0
        return int(pid)

    @contextlib.contextmanager
    def killed(self, scheduler: str) -> Iterator[None]:
        """Kills a scheduler's leader, and afterwards starts it again."""
        os.kill(self.pid(scheduler, self.leader(scheduler)), signal.SIGKILL)
        try:
            yield
        finally:
            self.run("up")

    @contextlib.contextmanager
    def paused(self, scheduler: str, *replicas: int) -> Iterator[None]:
        """Pauses some replicas, by default the leader."""
        pids = [self.pid(scheduler, replica) for replica in replicas or [self.leader(scheduler)]]
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)


@pytest.fixture(scope="session")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    top = tmp_path_factory.mktemp("site")
    (top / "site.toml").write_text(SITE_FILE)
    site = Site(top / "site")
    try:
        site.run("up", "--site", top / "site.toml")
        yield site
    finally:
        site.run("down")


@pytest.fixture
def client(site: Site, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[tutti.Client]:
    monkeypatch.chdir(tmp_path)
    with tutti.Client(site.credential, timeout=120) as client:
        yield client
