"""Hidden files beside a credential, which keep what has been learnt since it was issued."""

import contextlib
import json
import tempfile
from pathlib import Path

from ._types import JSON


def read_hint(path: Path) -> JSON:
    """Returns an empty one if the file is missing or damaged."""
    with contextlib.suppress(OSError, ValueError):
        if path.is_file() and isinstance(hint := json.loads(path.read_bytes()), dict):
            return hint
    return {}


def save_hint(path: Path, hint: JSON) -> None:
    """Does nothing where the folder cannot be written. Each client then has to hear for itself."""
    with contextlib.suppress(OSError), tempfile.TemporaryDirectory(dir=path.parent) as folder:
        draft = Path(folder, "hint")
        draft.write_text(json.dumps(hint))
        draft.replace(path)
