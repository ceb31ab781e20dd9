"""The exceptions that the client raises."""


class SnapknnError(Exception):
    """The base class."""


class InvalidError(SnapknnError, ValueError):
    """The request is invalid, and was not applied."""


class AccessDeniedError(SnapknnError):
    """The password is missing or wrong, or its role does not allow the command."""


class GoneError(SnapknnError):
    """The snapshot is no longer retained."""


class UnavailableError(SnapknnError):
    """No node completed the request before the timeout. A write request was not applied."""


class UnknownOutcomeError(SnapknnError):
    """The write request may or may not be applied, and no node could tell before the timeout."""
