"""The client that programs use."""

import os
import subprocess
import uuid
import warnings
from collections.abc import Generator, Iterable, Iterator
from pathlib import Path
from typing import Any, Self

from . import _events
from ._errors import Error, Refused, Unavailable
from ._site import Deadline, Scheduler, Site
from ._types import FINAL, JSON, Event, Job, Piece, Seconds, describe_sender, seconds

# A job's id modulo this is the number of its scheduler.
MAX_SCHEDULERS = 1000
# A request for events names at most this many jobs.
MAX_IDS = 1000
# However short its timeout, a wait has this many seconds to look at each job once.
FIRST_LOOK = 5.0
# A job that could not be looked at is left alone for this many.
LOOK_AGAIN = 1.0
# These methods take effect once for each key.
KEYED = frozenset({"Update", "Signal"})


class Client:
    """Acts for the holder of one credential. Any number of threads may share it, and forked processes may use it.

    The credential is by default $TUTTI_CREDENTIAL, or else credential.pem in $TUTTI_DIR or ~/.tutti. Each call finds its
    scheduler's leader, and keeps trying for `timeout` seconds. Those that wait for jobs or follow events outlast any outage.
    """

    def __init__(self, credential: str | os.PathLike[str] | None = None, *, timeout: float | None = 60) -> None:
        usual = Path(os.environ.get("TUTTI_DIR") or Path.home() / ".tutti") / "credential.pem"
        self.credential = Path(credential or os.environ.get("TUTTI_CREDENTIAL") or usual).absolute()
        self.timeout = timeout
        self._site = Site(self.credential)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the idle connections. The jobs are left alone."""
        self._site.close()

    def submit(
        self,
        *pieces: Piece,
        limit: Seconds,
        name: str = "",
        key: str | None = None,
        array: str | None = None,
        after_ok: Iterable[Job | int] = (),
        retry_on: Iterable[int] = (),
        **more: Any,
    ) -> Job:
        """Saves a job, which is a coupled workflow if it has several pieces.

        One user's submissions with one `key` make one job, so a program that chooses its keys can be run again after a
        crash. `array` has indices such as "0-99". Other arguments are fields of the API's JobSpec, such as `account`.
        """
        _check_key(key)
        spec: JSON = {
            "pieces": [piece.to_json() for piece in pieces],
            "limit": seconds(limit),
            "name": name,
            "retry_on": list(retry_on),
        }
        spec |= {"after": [{"kind": "KIND_AFTER_OK", "job": _id(job)} for job in after_ok] + list(more.pop("after", ()))}
        spec |= {"array": {"indices": array, "throttle": more.pop("throttle", 0)} if array else None, **more}
        deadline = Deadline(self.timeout)
        route = self._site.ask_any("Route", {"spec": spec, **describe_sender(pieces)}, deadline)
        for warning in route.get("warnings", ()):
            warnings.warn(warning, stacklevel=2)
        # Nobody else can know a key that has just been drawn. The scheduler looks for any other on the whole site.
        spec = route["spec"] | {"key": key or route["key"], "freshKey": not key}
        request = {"spec": spec, "sought": not key}
        scheduler = self._scheduler(route.get("scheduler", 0), deadline)
        while True:
            try:
                answer = self._site.call(scheduler, "Submit", request, deadline, lambda: spec.update(freshKey=False))
            except Error as error:
                if (stale := error.details.get("tutti.v1.StaleTry")) is None:
                    error.key = spec["key"]
                    raise
                # The message's one field is a varint. No earlier try has made a job, or ever will.
                spec["refusals"] = sum((byte & 0x7F) << 7 * place for place, byte in enumerate(stale[1:]))
            else:
                if warning := answer["job"].get("warning"):
                    warnings.warn(warning, stacklevel=2)
                return Job.from_json(answer["job"])

    def get(self, job: Job | int) -> Job:
        """Describes a job or an array as it is now."""
        return Job.from_json(self.call("Get", job)["job"]["summary"])

    def cancel(self, job: Job | int) -> Job:
        """Ends a job or an array. Cancelling a finished one changes nothing."""
        return Job.from_json(self.call("Cancel", job)["job"])

    def retry(self, job: Job | int, *, limit: Seconds = 0) -> Job:
        """Submits again a job that did not complete, or such tasks of an array. Repeating it gives the same new job."""
        return Job.from_json(self.call("Retry", job, limit=seconds(limit))["job"])

    def call(self, method: str, job: Job | int, **fields: Any) -> JSON:
        """Calls any method of the API that takes a job's id, and returns its JSON. A change takes effect once."""
        deadline, doubt = Deadline(self.timeout), None if method == "Get" else lambda: None
        if method in KEYED:
            _check_key(fields.get("key"))
            fields["key"] = fields.get("key") or uuid.uuid4().hex
        try:
            return self._site.call(self._scheduler(_id(job), deadline), method, {"id": _id(job), **fields}, deadline, doubt)
        except Error as error:
            error.key = fields.get("key")
            raise

    def wait(self, job: Job | int, *, timeout: Seconds | None = None) -> Job:
        """Returns a job or an array once it has finished, whether or not it succeeded."""
        (finished,) = self.as_completed([job], timeout=timeout)
        return finished

    def as_completed(self, jobs: Iterable[Job | int], *, timeout: Seconds | None = None) -> Generator[Job, None, None]:
        """Gives each of some jobs once, as soon as it has finished. It raises Unavailable if the timeout comes first."""
        wanted = Deadline(None if timeout is None else seconds(timeout))
        deadline = Deadline(None if timeout is None else max(seconds(timeout), FIRST_LOOK))
        by_group: dict[int, set[int]] = {}
        for job in map(_id, jobs):
            by_group.setdefault(job % MAX_SCHEDULERS, set()).add(job)
        merger: _events.Merger[Job | int] = _events.Merger(deadline)
        unseen, awaited = set(by_group), sum(map(len, by_group.values()))
        try:
            for group, ids in by_group.items():
                merger.start(self._ends(group, ids, deadline))
            while awaited:
                taken = merger.take(_events.TICK if unseen else wanted.left(_events.TICK))
                if isinstance(taken, Job):
                    yield taken
                    awaited -= 1
                elif taken is not None:
                    unseen.discard(taken)
                elif not unseen and wanted.passed():
                    raise Unavailable("the time ran out")
        finally:
            deadline.stop.set()

    def _ends(self, group: int, ids: set[int], deadline: Deadline) -> Iterator[Job | int | None]:
        """Looks at all of one scheduler's jobs once its events are being read, and again at each that they show to have ended.

        It gives the scheduler's number after the first round. A job that cannot be looked at holds up no other.
        """
        scheduler, first_round = self._scheduler(min(ids), deadline), True
        while True:
            request, due = {"after": "now", "ids": list(ids) if len(ids) <= MAX_IDS else []}, set(ids)
            later: set[int] = set()
            rest = Deadline(LOOK_AGAIN)
            pages = _events.pages(self._site, scheduler, request, True, lambda: deadline)
            while page := _unless_refused_as_old(pages):
                due |= {int(event["id"]) for event in page.get("events", []) if event["event"] in FINAL}
                if rest.passed():
                    due, later, rest = due | later, set(), Deadline(LOOK_AGAIN)
                for job_id in sorted(due & ids):
                    answer = self._site.ask_once(scheduler, "Get", {"id": job_id, "skip_estimates": True}, deadline)
                    if answer and (job := Job.from_json(answer["job"]["summary"])).finished:
                        yield job
                        ids.remove(job_id)
                    elif not answer or "history" not in answer["job"]:  # A partner's guest has no history, and so no events.
                        later.add(job_id)
                yield group if first_round else None
                if not ids:
                    return
                due, first_round = set(), False
            if page is not None:
                raise Refused(f"there is no job {min(ids)}", "not_found")

    def events(self, *, user: str = "", since: str = "", follow: bool = False) -> Generator[Event, None, None]:
        """Gives the changes to one user's jobs, or to everyone's, as `tutti events` does. Each job's come in order.

        `since` is the cursor of an event from here or from that command, or "now", which is when this is called.
        """
        positions = since.split(".") if since else []
        if since == "now":
            deadline = Deadline(self.timeout)
            positions = [
                self._site.call(s, "Events", {"after": "now"}, deadline).get("position", "") for s in self._site.schedulers
            ]
        return _events.read(self._site, positions, user, follow, self.timeout)

    def output(self, job: Job | int, piece: int | None = None) -> str:
        """Returns what a job or one of its pieces has written. It runs `tutti output`, which can reach the job's nodes."""
        command = ["tutti", "output", str(_id(job)), "--credential", str(self.credential), "--timeout", f"{self.timeout or 0}s"]
        command += [] if piece is None else ["--only-piece", str(piece)]
        ran = subprocess.run(command, capture_output=True, check=False)  # Reading it as text would change each \r.
        if ran.returncode == 0:
            return ran.stdout.decode(errors="replace")
        why = ran.stderr.decode(errors="replace").strip()
        codes = {2: "invalid_argument", 3: "permission_denied", 4: "not_found", 7: "out_of_range"}
        raise Refused(why, codes[ran.returncode]) if ran.returncode in codes else Unavailable(why)

    def _scheduler(self, job: int, deadline: Deadline) -> Scheduler:
        if scheduler := self._site.scheduler(job % MAX_SCHEDULERS, deadline):
            return scheduler
        raise Refused(f"there is no job {job}", "not_found")


def _check_key(key: object) -> None:
    if key is not None and not isinstance(key, str):  # A 0 would pass for no key, and make a second job.
        raise TypeError(f"a key must be a string, such as {str(key)!r}")


def _id(job: Job | int) -> int:
    if not isinstance(job, Job) and "_" in str(job):  # Python reads "17001_4" as 170014.
        raise ValueError(f"{job!r} is not a job's id: give the task's own")
    return job.id if isinstance(job, Job) else int(job)


def _unless_refused_as_old(pages: Iterator[JSON]) -> JSON | None:
    """Returns the next page, an empty one if the scheduler never has events, or None if the position is of no more use."""
    try:
        return next(pages, {})
    except Refused as refusal:
        if refusal.code != "out_of_range":
            raise
        return None
