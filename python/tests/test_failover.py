"""What a program sees while leaders are killed and paused."""

import json
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Site

import tutti
from tutti import Piece

PATIENCE = 300


def test_each_submission_is_one_job_and_each_event_is_heard_once(site: Site, client: tutti.Client) -> None:
    followed, enough = client.events(since="now", follow=True), threading.Event()
    jobs: list[tutti.Job] = []
    progress = threading.Semaphore(0)

    def submit(thread: int) -> None:
        while not enough.wait(0.05):
            name = f"member-{thread}-{len(jobs)}"
            pieces = [Piece("ash", 1, f"echo {name} >> ran"), Piece("birch", 1, "true")][: 1 + thread % 2]
            jobs.append(client.submit(*pieces, limit=60, name=name, key=name if thread < 2 else None))
            progress.release()

    def follow() -> list[tuple[int, str]]:
        heard = []
        for event in followed:
            heard.append((event.id, event.event))
            if event.name == "last" and event.event == "cancelled" and Counter(word for _, word in heard)["cancelled"] == 2:
                break
        return heard

    with ThreadPoolExecutor(6) as pool:
        gate = client.submit(Piece("ash", 1, "true"), limit=60, name="member-gate", held=True)
        following, waiting = pool.submit(follow), pool.submit(client.wait, gate, timeout=PATIENCE)
        submitting = [pool.submit(submit, thread) for thread in range(4)]
        try:
            for fault in (site.killed("parent"), site.paused("ash"), site.killed("ash"), site.paused("parent")):
                with fault:
                    # Each of the two schedulers must take a job before the fault ends.
                    for pieces in ([Piece("ash", 1, "true")], [Piece("ash", 1, "true"), Piece("birch", 1, "true")]):
                        jobs.append(client.submit(*pieces, limit=60, name=f"member-probe-{len(jobs)}"))
                    assert progress.acquire(timeout=PATIENCE)
            enough.set()
            for thread in submitting:
                thread.result()
            client.call("Update", gate, held=False, key="release")
            assert waiting.result().ok
            assert sorted(job.id for job in client.as_completed(jobs, timeout=PATIENCE) if job.ok) == sorted(
                job.id for job in jobs
            )
        finally:
            enough.set()
            client.cancel(gate)
            for pieces in ([Piece("ash")], [Piece("ash"), Piece("birch")]):
                client.cancel(client.submit(*pieces, limit=60, name="last", held=True))
        heard = following.result()

    ids = {job.id for job in [*jobs, gate]}
    assert {job["id"] for job in json.loads(site.run("history", "--json")) if job["name"].startswith("member-")} == ids
    assert set(Path("ran").read_text().split()) == {job.name for job in jobs if "probe" not in job.name}
    kept = [(line["id"], line["event"]) for line in map(json.loads, site.run("events", "--json").splitlines())]
    for job_id in ids:
        assert [event for event in heard if event[0] == job_id] == [event for event in kept if event[0] == job_id]


def test_a_submission_with_no_answer_is_repeated_by_its_key(site: Site, client: tutti.Client) -> None:
    piece = Piece("birch", 1, "true")
    client.submit(piece, limit=60)  # Its connection stays open, so the next request is known to have left.
    client.submit(Piece("ash", 1, "true"), limit=60)  # The last to answer is asked where the next job goes.
    with site.paused("birch", 1, 2, 3):
        client.timeout = 10
        with pytest.raises(tutti.Unknown) as unknown:
            client.submit(piece, limit=60, name="in doubt")
        client.timeout = PATIENCE
    job = client.wait(client.submit(piece, limit=60, name="in doubt", key=unknown.value.key), timeout=PATIENCE)
    assert {event.id for event in client.events() if event.name == "in doubt"} == {job.id}


def test_a_cluster_takes_jobs_while_the_parent_is_away(site: Site, client: tutti.Client) -> None:
    with site.paused("parent", 1, 2, 3):
        assert client.wait(client.submit(Piece("ash", 1, "true"), limit=60), timeout=PATIENCE).ok
