"""What the workflow tools' drivers share. Their standard streams lead to the Go test."""

import sys
import time
from collections.abc import Callable


def ask(request: str) -> None:
    """Have the test do something, and wait until it has."""
    print(request, flush=True)
    if sys.stdin.readline() != "done\n":
        raise RuntimeError(f"the test did not {request}")


def eventually(what: str, done: Callable[[], bool]) -> None:
    """Poll until done is true."""
    deadline = time.monotonic() + 120
    while not done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.2)
