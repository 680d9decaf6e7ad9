"""The schedulers' events, each read by a thread of its own."""

import contextlib
import queue
import threading
from collections.abc import Callable, Generator, Iterator
from typing import Generic, TypeVar

from ._errors import Refused, Unavailable
from ._site import Deadline, Scheduler, Site
from ._types import JSON, Event

T = TypeVar("T")

# A follower waits this many seconds for every scheduler's first page, so that its first cursors have all their positions.
FIRST_PAGES = 0.5
# Only this often does a thread that has nothing to do look whether it should stop.
TICK = 0.5


def pages(site: Site, scheduler: Scheduler, request: JSON, follow: bool, deadline: Callable[[], Deadline]) -> Iterator[JSON]:
    """Gives one scheduler's pages. Whatever ends a stream, a plain call then finds the leader, or the refusal."""
    while True:
        page = site.call(scheduler, "Events", request, deadline())
        request = {**request, "after": page.get("position")}
        yield page
        if page.get("more"):
            continue
        if not follow or not request["after"]:  # A cluster that keeps its own Slurm has no jobs.
            return
        for page in site.stream(scheduler, "Follow", request):
            request = {**request, "after": page["position"]}
            yield page
        deadline().sleep(0.05)


class Merger(Generic[T]):
    """Hands over what some threads give, or an error that one raises. A thread waits until its last item is wanted."""

    def __init__(self, deadline: Deadline) -> None:
        self.deadline = deadline
        self.running = 0
        self._items: queue.Queue[tuple[T] | Exception | None] = queue.Queue(1)

    def start(self, items: Iterator[T | None]) -> None:
        """Takes items in a new thread. A None among them only lets it stop."""

        def run() -> None:
            try:
                for item in items:
                    if item is not None:
                        self._put((item,))
                    if self.deadline.stop.is_set():
                        return
                self._put(None)
            except Exception as error:
                self._put(error)

        self.running += 1
        threading.Thread(target=run, daemon=True).start()

    def _put(self, item: tuple[T] | Exception | None) -> None:
        while not self.deadline.stop.is_set():
            with contextlib.suppress(queue.Full):
                return self._items.put(item, timeout=TICK)
        return None

    def take(self, within: float = TICK) -> T | None:
        """Returns the next item, or None if there is none yet."""
        try:
            item = self._items.get(timeout=self.deadline.left(within))
        except queue.Empty:
            if self.deadline.passed():
                raise Unavailable("the time ran out") from None
            return None
        if isinstance(item, Exception):
            raise item
        if item is None:
            self.running -= 1
            return None
        return item[0]


def read(site: Site, positions: list[str], user: str, follow: bool, timeout: float | None) -> Generator[Event, None, None]:
    """Gives the events after the positions, which are indexed by scheduler. A cursor is those, joined by dots."""
    merger: Merger[tuple[int, JSON]] = Merger(Deadline(None))
    if positions and not site.scheduler(len(positions) - 1, Deadline(timeout)):
        raise Refused("the cursor is from before a restore, or from another site", "out_of_range")
    in_hand: list[tuple[int, JSON]] = []
    started, unheard, patience = 0, set(), Deadline(FIRST_PAGES if follow else None)

    def tagged(scheduler: Scheduler, after: str) -> Iterator[tuple[int, JSON]]:
        request = {"after": after, "user": user}
        for page in pages(site, scheduler, request, follow, lambda: merger.deadline if follow else Deadline(timeout)):
            yield scheduler.group, page

    try:
        while merger.running or started < len(site.schedulers):
            for scheduler in site.schedulers[started:]:
                positions += [""] * (started + 1 - len(positions))
                merger.start(tagged(scheduler, positions[started]))
                unheard.add(started)
                started += 1
            if taken := merger.take():
                in_hand.append(taken)
                group, page = taken
                if group in unheard:
                    unheard.remove(group)
                    first = page.get("events", [None])[0]
                    positions[group] = f"{page['epoch']}-{int(first['number']) - 1}" if first else page.get("position", "")
            while in_hand and (not unheard or patience.passed()):
                group, page = in_hand.pop(0)
                for event in (events := page.get("events", [])):
                    positions[group] = page["position"] if event is events[-1] else f"{page['epoch']}-{event['number']}"
                    yield Event.from_json(event, ".".join(positions))
                positions[group] = page.get("position", "")
    finally:
        merger.deadline.stop.set()
