"""The three ways in which a call can fail."""


class Error(Exception):
    """A call has failed. `code` is the API's word for why, and `key` is that of a submission or another change."""

    def __init__(self, message: str, code: str = "unavailable") -> None:
        super().__init__(message)
        self.code = code
        self.key: str | None = None
        # The API's details of the error, encoded, by the names of their types.
        self.details: dict[str, bytes] = {}


class Refused(Error):
    """The answer was no, and nothing changed."""


class Unavailable(Error):
    """The time ran out before the scheduler could serve the call, and nothing changed."""


class Unknown(Error):
    """The change may have been made. It is safe to repeat with this error's `key`, if that is set."""
