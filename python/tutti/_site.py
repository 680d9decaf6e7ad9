"""Connections to a site's replicas, and the search for each scheduler's leader."""

import base64
import contextlib
import hashlib
import http.client
import json
import math
import os
import random
import select
import socket
import ssl
import struct
import threading
import time
import tomllib
import weakref
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from ._errors import Error, Refused, Unavailable, Unknown
from ._hints import read_hint, save_hint
from ._revoked import Generations, Replica, Revoked, generations_in, identity_of
from ._types import JSON

SERVICE = "/tutti.v1.Scheduler/"
# A paused leader says nothing. So each time that a call has waited this many seconds, the others are asked whether one leads.
PATIENCE = 0.2
# A replica has this long to take a connection or to answer a question that needs no work.
QUICK = 1.0
# An answer that has begun may pause for this long.
SILENCE = 10.0
# A stream that says nothing for this long is given up.
STREAM_SILENCE = 2.0
# After this long, a call lets followers pass it on, and asks the other schedulers whether its own has moved.
SUSPECT_AFTER = 3.0
# A replica hangs up on a larger request, before it can be heard to refuse it.
MAX_REQUEST = 16 << 20

BROKEN = (OSError, http.client.HTTPException, json.JSONDecodeError)
NO_ANSWER = frozenset({"unavailable", "unknown", "internal", "aborted", "canceled", "deadline_exceeded"})


class Deadline:
    """When to give up: after some seconds, which may be None, or once `stop` is set."""

    def __init__(self, timeout: float | None) -> None:
        self.at = math.inf if timeout is None else time.monotonic() + timeout
        self.stop = threading.Event()

    def left(self, most: float) -> float:
        return 0 if self.stop.is_set() else max(0, min(most, self.at - time.monotonic()))

    def passed(self) -> bool:
        return self.left(1) == 0

    def sleep(self, length: float) -> None:
        """Waits for up to a quarter longer, so that clients drift apart."""
        self.stop.wait(self.left(length * random.uniform(1, 1.25)))


class Connection(http.client.HTTPConnection):
    """A connection to whichever replica of one scheduler is at an address."""

    sock: ssl.SSLSocket

    def __init__(self, address: str, group: int, tls: ssl.SSLContext) -> None:
        super().__init__(address)
        with socket.create_connection((self.host, self.port), QUICK) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sock = tls.wrap_socket(plain, server_hostname=f"group-{group}.tutti.internal")
        self.auto_open = 0

    def readable(self, within: float) -> bool:
        poll = select.poll()
        poll.register(self.sock, select.POLLIN)
        return bool(poll.poll(within * 1000))


@dataclass
class Miss(Exception):
    """A try that did not get the scheduler's last word."""

    why: str
    # It is harmless if it surely changed nothing.
    harmless: bool
    leader: str | None = None
    pause: float = 0
    distrust: bool = False
    # Answered says that the leader itself could not serve it.
    answered: bool = False


@dataclass
class Scheduler:
    """One group of replicas. The leader is the one that answered last."""

    name: str
    group: int
    addresses: list[str]
    leader: str
    # The placement rises whenever the scheduler gains or moves replicas.
    placement: int = 0
    idle: dict[str, list[Connection]] = field(default_factory=dict)


class Site:
    """Any number of threads may share one."""

    def __init__(self, credential: Path) -> None:
        text = credential.read_text(encoding="utf-8-sig")
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.minimum_version = ssl.TLSVersion.TLSv1_3
        self._tls.load_verify_locations(credential)
        self._tls.load_cert_chain(credential)
        self._lock = threading.Lock()
        # The parent comes first. The list only grows.
        self.schedulers: list[Scheduler] = []
        header = tomllib.loads(text.partition("-----BEGIN")[0])
        self._adopt(header["scheduler"])
        self._answered = self.schedulers[0]
        # Addresses that are newer than the credential are noted beside it, by the commands and by this client.
        self._hints = credential.with_name(f".{credential.name}.python-addresses")
        # The commands' file names the site's authority first. Either may be left from a credential that had this one's place.
        self._name = hashlib.sha256(text.encode()).hexdigest()
        authority: JSON = self._tls.get_ca_certs()[0]
        site = dict(pair for names in authority["subject"] for pair in names)["commonName"]
        for path, name in (credential.with_name(f".{credential.name}.addresses"), site + " "), (self._hints, self._name):
            with contextlib.suppress(LookupError, TypeError):
                if str((hint := read_hint(path))["credential"]).startswith(name):
                    # A placement from before a restore would hide later moves.
                    self._adopt([entry | {"placement": 0} for entry in hint["schedulers"][: len(self.schedulers)]])
        self._revoked = Revoked(credential, site, header.get("revoked_replicas", ""))
        # Each digest of revocations has the time until which it need not be asked about.
        self._heard: dict[str, Deadline] = {}
        _sites.add(self)

    def forked(self) -> None:
        """Lets go of what a new process shares with its parent, which could read its answers. Closing sends nothing."""
        self._lock = threading.Lock()
        self.close()

    def close(self) -> None:
        for scheduler in self.schedulers:
            idle, scheduler.idle = scheduler.idle, {}
            for connections in idle.values():
                for connection in connections:
                    connection.close()

    def _adopt(self, listed: list[JSON]) -> None:
        with self._lock:
            for group, entry in enumerate(listed):
                if group == len(self.schedulers):
                    self.schedulers.append(Scheduler(entry["name"], group, entry["addresses"], entry["addresses"][0]))
                if (known := self.schedulers[group]).name == entry["name"]:
                    # Whoever told of them may have an old site file, so the former addresses stay.
                    known.addresses = list(dict.fromkeys(known.addresses + entry["addresses"]))
                    known.placement = max(known.placement, entry.get("placement", 0))

    def _dial(self, scheduler: Scheduler, address: str) -> Connection:
        connection = Connection(address, scheduler.group, self._tls)
        if self._revoked.includes(connection.sock):
            connection.close()
            raise ConnectionError("the replica there shows a credential that has been revoked")
        return connection

    def _fetch(self, scheduler: Scheduler, address: str, path: str) -> tuple[Replica, JSON]:
        with contextlib.closing(self._dial(scheduler, address)) as asking:
            replica, _ = identity_of(asking.sock)
            asking.request("GET", path)
            return replica, json.load(asking.getresponse())

    def _learn(self, scheduler: Scheduler, address: str) -> None:
        """Asks a replica where all the schedulers are."""
        with contextlib.suppress(*BROKEN, KeyError):
            self._adopt(self._fetch(scheduler, address, "/directory")[1]["schedulers"])
            listed = [{"name": known.name, "addresses": known.addresses} for known in self.schedulers]
            save_hint(self._hints, {"credential": self._name, "schedulers": listed})

    def _hear_of_revoked(self, scheduler: Scheduler, address: str, digest: str) -> None:
        """Follows an answer's digest. It takes two replicas' word, or a thief could have this client shun the honest ones."""
        if self._revoked.has(digest) or (digest in self._heard and not self._heard[digest].passed()):
            return
        self._heard[digest] = Deadline(SILENCE)
        first: tuple[Replica, Generations] | None = None
        everywhere = [(other, at) for other in self.schedulers for at in other.addresses if at != address]
        patience = Deadline(SUSPECT_AFTER)
        for other, at in [(scheduler, address), *random.sample(everywhere, len(everywhere))]:
            with contextlib.suppress(*BROKEN):
                witness, listed = self._fetch(other, at, "/revoked-replicas")
                told = self._revoked.news_in(generations_in(listed))
                first = first or (witness, told)
                if witness != first[0]:
                    self._revoked.add({replica: n for replica, n in told.items() if first[1].get(replica) == n})
            if first and not self._revoked.news_in(first[1]):
                self._heard[digest] = Deadline(None)
                return
            if patience.passed():
                return

    def scheduler(self, group: int, deadline: Deadline) -> Scheduler | None:
        """Returns the one with a number, even if it is newer than the credential."""
        if group >= len(self.schedulers):
            self.ask_any("Route", {}, deadline)
        return self.schedulers[group] if group < len(self.schedulers) else None

    def ask_any(self, method: str, request: JSON, deadline: Deadline) -> JSON:
        """Asks a question that every replica of every scheduler can answer."""
        while True:
            for scheduler in sorted(self.schedulers, key=lambda other: other is not self._answered):
                try:
                    return self.call(scheduler, method, request, Deadline(deadline.left(SUSPECT_AFTER)))
                except Unavailable:
                    if deadline.passed():
                        raise

    def call(
        self, scheduler: Scheduler, method: str, request: JSON, deadline: Deadline, doubt: Callable[[], None] | None = None
    ) -> JSON:
        """Repeats a request until it is answered. A change has `doubt`, which is called after each try that may have made it."""
        began, address, tries = time.monotonic(), scheduler.leader, 0
        why, uncertain, distrusted = "the time ran out", False, set()
        while not deadline.passed():
            age, tries = time.monotonic() - began, tries + 1
            try:
                answer = self._try(scheduler, address, method, request, deadline, forward=age > SUSPECT_AFTER)
            except Refused as refusal:
                # A refusal speaks only for its own try. But no try finds a job that never was.
                if uncertain and refusal.code != "not_found":
                    unknown = Unknown(f"an earlier try may have taken effect: {refusal}", refusal.code)
                    unknown.details = refusal.details
                    raise unknown from None
                raise
            except Miss as miss:
                why = why if miss.leader else miss.why
                if doubt and not miss.harmless:
                    uncertain = True
                    doubt()
                if miss.distrust:
                    distrusted.add(address)
                if not uncertain and distrusted >= set(scheduler.addresses):
                    raise Refused(f"the credential is not valid for the site at {address}: {why}", "unauthenticated") from None
                address = self._after(miss, scheduler, address, tries, age, deadline)
            else:
                scheduler.leader, self._answered = address, scheduler
                return answer
        if uncertain:
            raise Unknown(f"no answer from {scheduler.name}, so the request may or may not have taken effect: {why}")
        raise Unavailable(f"{scheduler.name} is unavailable: {why}")

    def ask_once(self, scheduler: Scheduler, method: str, request: JSON, deadline: Deadline) -> JSON | None:
        """Like call, but returns None if the leader says that it cannot answer this question for now."""
        try:
            return self._try(scheduler, scheduler.leader, method, request, deadline, forward=False)
        except Miss as miss:
            if miss.answered:
                return None
        self.call(scheduler, "Events", {"after": "now"}, deadline)  # Only a leader answers that, whatever is out of its reach.
        with contextlib.suppress(Miss):
            return self._try(scheduler, scheduler.leader, method, request, deadline, forward=False)
        return None

    def _after(self, miss: Miss, scheduler: Scheduler, address: str, tries: int, age: float, deadline: Deadline) -> str:
        """Pauses as a miss calls for, and returns the address to try next."""
        if miss.pause:
            deadline.sleep(miss.pause)
            return address
        if miss.leader and miss.leader not in scheduler.addresses:
            self._learn(scheduler, address)  # The scheduler has gained a replica.
        addresses = scheduler.addresses
        if tries % len(addresses) == 0:
            deadline.sleep(min(0.025 + age / 16, 1))
            if age > SUSPECT_AFTER and (other := random.choice(self.schedulers)) is not scheduler:
                self._learn(other, random.choice(other.addresses))
        return miss.leader if miss.leader in addresses else addresses[(addresses.index(address) + 1) % len(addresses)]

    def _connect(self, scheduler: Scheduler, address: str) -> Connection:
        with contextlib.suppress(IndexError):
            while (connection := scheduler.idle.get(address, []).pop()).readable(0) or self._revoked.includes(connection.sock):
                connection.close()  # The replica has hung up, or has been revoked since.
            return connection
        return self._dial(scheduler, address)

    def _try(self, scheduler: Scheduler, address: str, method: str, request: JSON, deadline: Deadline, forward: bool) -> JSON:
        body = json.dumps(request, allow_nan=False).encode()
        if len(body) > MAX_REQUEST:
            raise Refused(f"the request has {len(body)} bytes, and the limit is {MAX_REQUEST >> 20} MiB", "resource_exhausted")
        try:
            connection = self._connect(scheduler, address)
        except OSError as error:
            raise Miss(f"{address}: {error}", harmless=True, distrust=isinstance(error, ssl.SSLCertVerificationError)) from None
        try:
            connection.sock.settimeout(max(deadline.left(SILENCE), PATIENCE))
            connection.request("POST", SERVICE + method, body, _headers(scheduler, "application/json", forward))
            while not connection.readable(deadline.left(PATIENCE)):
                if deadline.passed():
                    raise TimeoutError("it did not answer in time")
                if method != "Status" and (successor := self._successor(scheduler, address, deadline)):
                    raise Miss("another replica leads", harmless=False, leader=successor)
            response = connection.getresponse()
            answer: JSON = json.load(response)
        except BaseException as error:
            connection.close()
            if isinstance(error, BROKEN):
                # A replica that refuses the credential says so only after the handshake, and has read nothing.
                alert = "ALERT" in str(getattr(error, "reason", "")) and "CERTIFICATE" in str(error)
                raise Miss(f"{address}: {error}", harmless=alert, distrust=alert) from None
            raise
        if not response.will_close:
            scheduler.idle.setdefault(address, []).append(connection)
        clusters, placement = (int(response.headers.get(name, 0)) for name in ("Tutti-Clusters", "Tutti-Placement"))
        if clusters >= len(self.schedulers) or placement > scheduler.placement:
            self._learn(scheduler, address)
        self._hear_of_revoked(scheduler, address, response.headers.get("Tutti-Revoked", "0"))
        if response.status != http.client.OK:
            raise _judge(answer, dict(response.headers))
        return answer

    def _successor(self, scheduler: Scheduler, address: str, deadline: Deadline) -> str | None:
        """Returns another replica that proves that it leads. A follower's hint would pull calls away from a slow leader."""
        for other in scheduler.addresses:
            with contextlib.suppress(Miss, Error):
                if other != address:
                    self._try(scheduler, other, "Status", {}, Deadline(deadline.left(QUICK)), forward=False)
                    return other
        return None

    def stream(self, scheduler: Scheduler, method: str, request: JSON) -> Iterator[JSON]:
        """Gives the messages of a streaming call to the replica that answered last, for as long as that goes well."""
        body = json.dumps(request).encode()
        frame = struct.Struct(">BI")
        with (
            contextlib.suppress(*BROKEN, struct.error),
            contextlib.closing(self._dial(scheduler, scheduler.leader)) as connection,
        ):
            connection.sock.settimeout(STREAM_SILENCE)
            headers = _headers(scheduler, "application/connect+json", forward=False)
            connection.request("POST", SERVICE + method, frame.pack(0, len(body)) + body, headers)
            with connection.getresponse() as response:
                while response.status == http.client.OK:
                    is_last, size = frame.unpack(response.read(frame.size))
                    if is_last:
                        return
                    yield json.loads(response.read(size))


_sites: weakref.WeakSet[Site] = weakref.WeakSet()


def _after_fork() -> None:
    for site in _sites:
        site.forked()


os.register_at_fork(after_in_child=_after_fork)


def _headers(scheduler: Scheduler, content_type: str, forward: bool) -> dict[str, str]:
    return {"Content-Type": content_type, "Tutti-Scheduler": scheduler.name} | ({} if forward else {"Tutti-Forward": "no"})


def _judge(failure: JSON, headers: Mapping[str, str]) -> Miss | Refused:
    code, message = failure.get("code", "unknown"), failure.get("message", "")
    if code in NO_ANSWER:
        unseen, leader = "Tutti-Unseen" in headers, headers.get("Tutti-Leader-Address")
        return Miss(message, harmless=unseen, leader=leader, answered=not unseen and not leader)
    if "Retry-After" in headers:
        return Miss(message, harmless=True, pause=max(float(headers["Retry-After"]), 0.1))
    refusal = Refused(message, code)
    refusal.details = {detail["type"]: base64.b64decode(detail["value"] + "==") for detail in failure.get("details", [])}
    return refusal
