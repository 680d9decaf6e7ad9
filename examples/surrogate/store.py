"""Just enough of a Redis client. It does not retry: Tutti starts no script before the database is ready."""
import os
import socket

_link = socket.create_connection((os.environ["TUTTI_HOST_DB"], int(os.environ["TUTTI_PORT_DB"]))).makefile("rwb")


def call(*words):
    words = [str(word).encode() for word in words]
    _link.write(b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words))
    _link.flush()
    return _answer()


def _answer():
    line = _link.readline().decode().strip()
    if not line or line[0] == "-":
        raise RuntimeError(line or "the database has gone")
    if line[0] == "*":
        return [_answer() for _ in range(int(line[1:]))]
    if line[0] == "$":
        return _link.read(int(line[1:]) + 2)[:-2].decode()
    return line[1:]


call("AUTH", os.environ["TUTTI_RENDEZVOUS"])
