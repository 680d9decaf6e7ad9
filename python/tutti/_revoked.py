"""The replicas whose credentials have been revoked, and which must not be taken for their scheduler's."""

import contextlib
import json
import re
import ssl
from pathlib import Path

from ._hints import read_hint, save_hint
from ._types import JSON

# A replica is its scheduler's number and its own. Its credentials below some generation are revoked.
Replica = tuple[int, int]
Generations = dict[Replica, int]


def identity_of(peer: ssl.SSLSocket) -> tuple[Replica, int]:
    """Returns the replica at the other end of a connection, and its credential's generation."""
    certificate: JSON = peer.getpeercert() or {}
    subject = dict(pair for names in certificate["subject"] for pair in names)
    group, _, replica = map(int, re.findall(r"\d+", subject["commonName"]))
    return (group, replica), int(subject.get("serialNumber", 0))


def generations_in(listed: JSON) -> Generations:
    with contextlib.suppress(ValueError, LookupError, TypeError, AttributeError):
        return {(int(entry.get("group", 0)), int(entry["replica"])): int(entry["generation"]) for entry in listed["all"]}
    return {}


class Revoked:
    """The list only grows. The standard library cannot check its signatures, so the caller must have other proof."""

    def __init__(self, credential: Path, site: str, as_issued: str) -> None:
        self._path, self._site = credential.with_name(f".{credential.name}.python-revoked"), site
        self._known: Generations = {}
        with contextlib.suppress(ValueError):
            self._known = generations_in(json.loads(as_issued))
        self._recall()

    def _recall(self) -> None:
        if (saved := read_hint(self._path)).get("site") == self._site:
            self._known = self._known | self.news_in(generations_in(saved))

    def news_in(self, told: Generations) -> Generations:
        return {replica: generation for replica, generation in told.items() if generation > self._known.get(replica, 0)}

    def add(self, proven: Generations) -> None:
        self._recall()
        self._known = self._known | self.news_in(proven)
        entries = [{"group": group, "replica": replica, "generation": n} for (group, replica), n in self._known.items()]
        save_hint(self._path, {"site": self._site, "all": entries})

    def has(self, digest: str) -> bool:
        """A replica's digest is the sum of the generations that it knows of."""
        return int(digest, 36) in (0, sum(self._known.values()))

    def includes(self, peer: ssl.SSLSocket) -> bool:
        replica, generation = identity_of(peer)
        return generation < self._known.get(replica, 0)
