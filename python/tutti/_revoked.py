"""The replicas whose credentials have been revoked, and which must not be taken for their scheduler's."""

import base64
import contextlib
import hashlib
import json
import re
import ssl
import threading
from pathlib import Path

from ._hints import read_hint, save_hint
from ._types import JSON

# Each revocation is signed by the site's authority with ECDSA on the curve P-256. The standard library cannot check that.
PRIME = 2**256 - 2**224 + 2**192 + 2**96 - 1
ORDER = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
BASE = (
    0x6B17D1F2E12C4247F8BCE6E563A440F277037D812DEB33A0F4A13945D898C296,
    0x4FE342E2FE1A7F9B8EE7EB4A7C0F9E162BCE33576B315ECECBB6406837BF51F5,
)
# In a certificate, the curve's name and this header come just before the key's two coordinates.
BEFORE_KEY = bytes.fromhex("06082a8648ce3d03010703420004")

# None is the point at infinity.
Point = tuple[int, int] | None


def _add(p: Point, q: Point) -> Point:
    if p is None or q is None:
        return p or q
    if p[0] == q[0] and (p[1] + q[1]) % PRIME == 0:
        return None
    rise, run = (3 * p[0] ** 2 - 3, 2 * p[1]) if p == q else (q[1] - p[1], q[0] - p[0])
    slope = rise * pow(run, -1, PRIME) % PRIME
    x = (slope**2 - p[0] - q[0]) % PRIME
    return x, (slope * (p[0] - x) - p[1]) % PRIME


def _times(factor: int, point: Point) -> Point:
    product = None
    for bit in f"{factor:b}":
        product = _add(_add(product, product), point if bit == "1" else None)
    return product


def is_signed(key: Point, message: bytes, signature: bytes) -> bool:
    """The signature is a DER sequence of two integers."""
    end = 4 + signature[3]
    r, s = int.from_bytes(signature[4:end]), int.from_bytes(signature[end + 2 :])
    if not (0 < r < ORDER and 0 < s < ORDER):
        return False
    digest, inverse = int.from_bytes(hashlib.sha256(message).digest()), pow(s, -1, ORDER)
    point = _add(_times(digest * inverse % ORDER, BASE), _times(r * inverse % ORDER, key))
    return point is not None and point[0] % ORDER == r


class Revoked:
    """It shares its file with the commands. The list only grows, and anyone may supply it."""

    def __init__(self, credential: Path, tls: ssl.SSLContext, as_issued: str) -> None:
        key = tls.get_ca_certs(binary_form=True)[0].partition(BEFORE_KEY)[2]
        self._authority = int.from_bytes(key[:32]), int.from_bytes(key[32:64])
        self._path = credential.with_name(f".{credential.name}.revoked")
        self._latest: dict[tuple[int, int], JSON] = {}
        self.lock = threading.Lock()
        with contextlib.suppress(ValueError):
            self._merge(json.loads(as_issued))
        self._merge(read_hint(self._path))

    def _generation(self, replica: tuple[int, int]) -> int:
        return int(self._latest.get(replica, {}).get("generation", 0))

    def _merge(self, listed: JSON) -> None:
        with self.lock, contextlib.suppress(ValueError, LookupError, TypeError, AttributeError):
            for entry in listed.get("all", ()):
                replica, generation = (int(entry.get("group", 0)), int(entry["replica"])), int(entry["generation"])
                message = f'tutti revocation "" {replica[0]} 0 {replica[1]} {generation}'.encode()
                if generation > self._generation(replica) and is_signed(
                    self._authority, message, base64.b64decode(entry["signature"])
                ):
                    self._latest = {**self._latest, replica: entry}

    def learn(self, listed: JSON) -> None:
        self._merge(read_hint(self._path))
        self._merge(listed)
        save_hint(self._path, {"all": list(self._latest.values())})

    def is_news(self, digest: str) -> bool:
        """A replica's digest is the sum of the generations that it knows of."""
        return int(digest, 36) not in (0, sum(map(self._generation, self._latest)))

    def includes(self, peer: ssl.SSLSocket) -> bool:
        certificate: JSON = peer.getpeercert() or {}
        subject = dict(pair for names in certificate["subject"] for pair in names)
        group, _, replica = map(int, re.findall(r"\d+", subject["commonName"]))
        return int(subject.get("serialNumber", 0)) < self._generation((group, replica))
