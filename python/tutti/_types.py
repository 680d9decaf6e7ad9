"""What is sent to a site and what comes back, and their forms in the API's JSON."""

import base64
import contextlib
import os
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from datetime import timedelta
from pathlib import Path
from typing import Any, Self

JSON = dict[str, Any]
Seconds = float | timedelta

FINAL = frozenset({"completed", "failed", "timeout", "cancelled"})


def seconds(length: Seconds) -> float:
    return length.total_seconds() if isinstance(length, timedelta) else length


def _umask() -> int | None:
    """os.umask would change it for a moment, under the other threads."""
    with contextlib.suppress(OSError, IndexError):
        return int(Path("/proc/self/status").read_bytes().partition(b"\nUmask:")[2].split()[0], 8)
    return None


@dataclass(frozen=True)
class Piece:
    """Some nodes of one cluster, and the script that runs on the first of them.

    Without a script, the piece only occupies its nodes. The amounts are the least that each node must have, with
    memory in bytes. The script runs in `dir`, by default this folder. It gets this process's umask, its group,
    and the variables that `tutti submit` would pass on, with `env` laid over them. If `inherit_env` is false, it gets only
    `env`. At a partner or behind ssh it gets none of this process's, and `dir` is a folder there. `output` may have patterns
    such as %j and %a. `more` takes any other fields of the API's Piece, and `more_script` any of its Script.
    """

    cluster: str
    nodes: int = 1
    script: str | None = None
    _: KW_ONLY
    name: str = ""
    cpus: int = 0
    memory: int = 0
    gpus: int = 0
    gpu_type: str = ""
    features: Sequence[str] = ()
    service: bool = False
    dir: str | os.PathLike[str] | None = None
    output: str | os.PathLike[str] = ""
    env: Mapping[str, object] = field(default_factory=dict)
    inherit_env: bool = True
    more: Mapping[str, Any] = field(default_factory=dict)
    more_script: Mapping[str, Any] = field(default_factory=dict)

    @property
    def inherits(self) -> bool:
        return self.script is not None and self.inherit_env and "env" not in self.more_script

    def to_json(self) -> JSON:
        """It has only what was named. The site adds what the script takes from this process."""
        plain = ("cluster", "nodes", "name", "cpus", "memory", "gpus", "gpu_type", "features", "service")
        piece: JSON = {name: getattr(self, name) for name in plain}
        if self.script is not None:
            piece["script"] = {
                "text": self.script,
                "dir": os.fspath(self.dir or ""),
                "output": os.fspath(self.output),
                "env": [f"{name}={value}" for name, value in self.env.items()],
                **self.more_script,
            }
        return {**piece, **self.more}


def describe_sender(pieces: Sequence[Piece]) -> JSON:
    """Returns the fields of a RouteRequest that are about this process."""
    own = os.environb.items() if any(piece.inherits for piece in pieces) else ()
    clean = [index for index, piece in enumerate(pieces) if not piece.inherits]
    return {
        "env": [base64.b64encode(b"=".join(variable)).decode() for variable in own],
        "sender": {"dir": str(Path.cwd()), "umask": _umask(), "gid": os.getegid(), "clean_env": clean},
    }


def _exit_code(told: JSON, state: str) -> int | None:
    """A cancel is final before its script has stopped, so it may come with none."""
    return None if state == "cancelled" and "exitCode" not in told else int(told.get("exitCode", 0))


@dataclass(frozen=True)
class Job:
    """A job or an array at one moment. Times are seconds since the Unix epoch, and `summary` has all that the API gave."""

    id: int
    name: str
    state: str
    reason: str
    exit_code: int | None
    start: float | None
    ended: float | None
    summary: Mapping[str, Any] = field(repr=False, compare=False)

    @property
    def finished(self) -> bool:
        return self.state in FINAL

    @property
    def ok(self) -> bool:
        """Whether the job has completed."""
        return self.state == "completed"

    @classmethod
    def from_json(cls, summary: JSON) -> Self:
        state = summary["state"].removeprefix("STATE_").lower()
        name, reason, exit_code = summary.get("name", ""), summary.get("reason", ""), _exit_code(summary, state)
        return cls(int(summary["id"]), name, state, reason, exit_code, summary.get("start"), summary.get("ended"), summary)


@dataclass(frozen=True)
class Event:
    """One change to a job, with the fields of `tutti events --json`."""

    cursor: str
    id: int
    time: float
    event: str
    user: str
    name: str
    array_id: int | None
    array_index: int | None
    start: float | None
    exit_code: int | None
    reason: str

    @classmethod
    def from_json(cls, event: JSON, cursor: str) -> Self:
        job, array = int(event["id"]), int(event.get("arrayId", 0)) or None
        return cls(
            cursor=cursor,
            id=job,
            time=event.get("time", 0),
            event=event["event"],
            user=event["user"],
            name=event.get("name", ""),
            array_id=array,
            array_index=None if array in (None, job) else event.get("arrayIndex", 0),
            start=event.get("start"),
            exit_code=_exit_code(event, event["event"]),
            reason=event.get("reason", ""),
        )
