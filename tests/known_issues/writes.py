"""Writes to a cluster that may be full."""

import uuid

import redis

from tests.support.client import Client, call_with_retries, get_error_code
from tests.support.write import Write


def write_unless_busy(client: Client, write: Write) -> bool:
    """Retries for 3 s. Returns False if the last reply is BUSY."""
    token = uuid.uuid4().hex

    def send_write() -> bool:
        try:
            call_with_retries(lambda: client.send_write(write, token), timeout_s=3)
        except redis.ResponseError as error:
            if get_error_code(error) != "BUSY":
                raise
            return False
        return True

    return call_with_retries(send_write)
