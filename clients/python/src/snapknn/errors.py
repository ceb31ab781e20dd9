"""The exceptions that the client raises."""


class SnapknnError(Exception):
    """The base class."""


class InvalidError(SnapknnError, ValueError):
    """The request is invalid, and was not applied."""


class WrongClusterError(InvalidError):
    """An endpoint belongs to another cluster than the client's other connections. It received no request."""


class ConflictError(SnapknnError):
    """The stored offset of the write's source is not its `expected_offset`. The write was not applied."""

    def __init__(self, message: str, stored_offset: int) -> None:
        super().__init__(message, stored_offset)
        self.stored_offset = stored_offset

    def __str__(self) -> str:
        return str(self.args[0])


class AccessDeniedError(SnapknnError):
    """The password is missing or wrong, or its role does not allow the command."""


class GoneError(SnapknnError):
    """The snapshot is no longer retained."""


class MovedError(SnapknnError):
    """The reads have moved to the cluster of `endpoint`, which is neither of the client's clusters."""

    def __init__(self, endpoint: str) -> None:
        super().__init__(endpoint)
        self.endpoint = endpoint

    def __str__(self) -> str:
        return f"the reads have moved to {self.endpoint}, whose cluster is not that of standby_endpoints"


class UnavailableError(SnapknnError):
    """No node completed the request before the timeout. A write request was not applied."""


class UnknownOutcomeError(SnapknnError):
    """The write may be applied, or some of its batches."""
