"""The rules that this client shares with the commands."""

import json
import shutil
import socket
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import SITE_FILE, Site

import tutti
from tutti import Piece, _site

PATIENCE = 120


def test_a_circle_of_dependencies_is_refused(client: tutti.Client) -> None:
    first, other = (client.submit(Piece(cluster), limit=60, held=True) for cluster in ("ash", "birch"))
    second = client.submit(Piece("birch"), limit=60, after_ok=[first])
    with pytest.raises(tutti.Refused, match="cannot end before it does"):
        client.call("Update", first, after={"after": [{"kind": "KIND_AFTER_OK", "job": second.id}]})
    client.call("Update", first, after={"after": [{"kind": "KIND_AFTER_OK", "job": other.id}]})
    assert client.call("Get", first)["job"]["spec"]["after"][0]["job"] == str(other.id)
    for job in first, other:
        client.cancel(job)


def test_a_signal_whose_answer_is_lost_is_sent_once(client: tutti.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    events = client.events(since="now", follow=True)
    job = client.submit(Piece("ash", 1, "sleep 600"), limit=600)
    next(event for event in events if (event.id, event.event) == (job.id, "started"))
    lost: list[object] = []
    attempt = _site.Site._try

    def lose_one(site: _site.Site, scheduler: Any, address: str, method: str, *rest: Any, **named: Any) -> Any:
        answer = attempt(site, scheduler, address, method, *rest, **named)
        if method == "Signal" and not lost:
            lost.append(answer)
            raise _site.Miss("the connection broke", harmless=False)
        return answer

    monkeypatch.setattr(_site.Site, "_try", lose_one)
    client.call("Signal", job, signal={"number": 18, "target": "TARGET_SCRIPT"})
    assert lost
    assert sum("CONT" in entry["text"] and "signal" in entry["text"] for entry in client.call("Get", job)["job"]["history"]) == 1
    client.cancel(job)
    assert next(event for event in events if (event.id, event.event) == (job.id, "cancelled")).exit_code != 0


def test_a_request_past_the_limit_is_refused(client: tutti.Client) -> None:
    client.timeout = 10
    with pytest.raises(tutti.Refused, match="the limit is 16 MiB"):
        client.submit(Piece("ash", 1, "#" * (40 << 20)), limit=60)


def test_a_wait_of_no_time_looks_once(client: tutti.Client) -> None:
    done = client.wait(client.submit(Piece("ash", 1, "true"), limit=60, retry_on=range(1, 256)), timeout=PATIENCE)
    held = client.submit(Piece("birch"), limit=60, held=True)
    assert client.wait(done, timeout=0).ok
    jobs = client.as_completed([held, done], timeout=0)
    assert next(jobs).id == done.id
    with pytest.raises(tutti.Unavailable):
        next(jobs)
    client.cancel(held)


def test_a_job_that_is_out_of_reach_hides_no_other(site: Site, client: tutti.Client) -> None:
    events = client.events(since="now", follow=True)
    away = client.submit(Piece("ash"), Piece("birch"), limit=600)
    next(event for event in events if (event.id, event.event) == (away.id, "started"))
    events.close()
    done = client.wait(client.submit(Piece("ash", 1, "true"), Piece("ash", 1, "true"), limit=60), timeout=PATIENCE)
    with site.paused("birch", 1, 2, 3), tutti.Client(site.credential, timeout=1) as hasty:
        with pytest.raises(tutti.Unavailable):  # noqa: PT012
            while True:
                hasty.get(away)
        assert next(client.as_completed([away, done], timeout=20)).id == done.id
    client.cancel(away)


def test_another_credentials_addresses_are_not_used(site: Site, tmp_path: Path) -> None:
    credential = Path(shutil.copy(site.credential, tmp_path))
    others = {"credential": "another site's", "schedulers": [{"name": "parent", "addresses": ["127.0.0.1:1"], "placement": 9}]}
    for name in "addresses", "python-addresses":
        (tmp_path / f".{credential.name}.{name}").write_text(json.dumps(others))
    parent = _site.Site(credential).schedulers[0]
    assert ("127.0.0.1:1" in parent.addresses, parent.placement) == (False, 0)


@pytest.fixture
def own_site(tmp_path: Path) -> Iterator[Site]:
    (tmp_path / "site.toml").write_text(SITE_FILE)
    site = Site(tmp_path / "site")
    try:
        site.run("up", "--site", tmp_path / "site.toml")
        yield site
    finally:
        site.run("down")


def overhear(listener: socket.socket, credential: Path, heard: list[bytes]) -> None:
    """Stands in for a replica, for one connection."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(credential)
    try:
        with listener, tls.wrap_socket(listener.accept()[0], server_side=True) as connection:
            heard.append(connection.recv(4096))
    except OSError:
        heard.append(b"")


def test_a_revoked_replica_is_sent_nothing(own_site: Site, tmp_path: Path) -> None:
    credential = Path(shutil.copy(own_site.credential, tmp_path))
    stolen = Path(shutil.copy(own_site.folder / "processes/ash-replica-1/credential.pem", tmp_path / "stolen.pem"))
    own_site.run("revoke", "--process", "ash-replica-1")
    with tutti.Client(credential) as client:
        client.submit(Piece("birch"), limit=60, held=True)
    with tutti.Client(credential, timeout=PATIENCE) as client, socket.create_server(("127.0.0.1", 0)) as listener:
        ash = client._site.schedulers[1]
        ash.leader = f"127.0.0.1:{listener.getsockname()[1]}"
        ash.addresses.insert(0, ash.leader)
        heard: list[bytes] = []
        stand_in = threading.Thread(target=overhear, args=(listener, stolen, heard))
        stand_in.start()
        client.submit(Piece("ash"), limit=60, held=True)
        stand_in.join()
    assert heard == [b""]


def test_one_replicas_word_revokes_nobody(site: Site, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    credential, fetch = Path(shutil.copy(site.credential, tmp_path)), _site.Site._fetch
    forged = {"all": [{"group": 1, "replica": n, "generation": "9"} for n in (1, 2, 3)]}
    witnesses: list[tuple[int, int]] = []

    def mislead(own: _site.Site, scheduler: Any, address: str, path: str) -> Any:
        witness, answer = fetch(own, scheduler, address, path)
        witnesses.append(witness)
        return witness, forged if witness == (0, 1) else answer

    monkeypatch.setattr(_site.Site, "_fetch", mislead)
    with tutti.Client(credential, timeout=20) as client:
        parent = client._site.schedulers[0]
        client._site._hear_of_revoked(parent, parent.addresses[0], "r")
        assert witnesses[0] == (0, 1)
        assert len(witnesses) > 1
        client.cancel(client.submit(Piece("ash"), limit=60, held=True))


def test_a_circle_through_a_singleton_is_refused(client: tutti.Client) -> None:
    singleton = [{"kind": "KIND_SINGLETON"}]
    plain = client.submit(Piece("ash"), limit=60, held=True)
    earliest = client.submit(Piece("ash"), Piece("birch"), limit=60, name="chain", after_ok=[plain])
    between = client.submit(Piece("ash"), Piece("birch"), limit=60, name="chain", held=True)
    last = client.submit(Piece("ash"), Piece("birch"), limit=60, name="chain", after=singleton)
    with pytest.raises(tutti.Refused, match="cannot end before it does"):
        client.call("Update", plain, after={"after": [{"kind": "KIND_AFTER_OK", "job": last.id}]})
    for job in last, between, earliest, plain:
        client.cancel(job)
