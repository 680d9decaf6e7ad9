"""Submit and follow jobs on a Tutti site."""

from ._client import Client
from ._errors import Error, Refused, Unavailable, Unknown
from ._types import Event, Job, Piece

__all__ = ["Client", "Error", "Event", "Job", "Piece", "Refused", "Unavailable", "Unknown"]
