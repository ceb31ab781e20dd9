"""Sends a section of any size as a series of requests."""

import contextlib
import itertools
from collections.abc import Callable, Iterator

from snapknn.connections import Argument
from snapknn.errors import AccessDeniedError, InvalidError, SnapknnError, UnknownOutcomeError
from snapknn.threads import map_concurrently
from snapknn.writes import Section

ProgressCallback = Callable[[int], object]

_MAX_BATCH_BYTES = 4 << 20
_CONCURRENT_BATCH_COUNT = 4
_REFUSALS = (InvalidError, AccessDeniedError)


def send_batches(
    section: Section,
    send_write: Callable[[list[Argument]], int],
    get_paced_row_count: Callable[[], int],
    on_progress: ProgressCallback | None,
) -> int:
    """Returns the largest position that `send_write` returned.

    `get_paced_row_count` returns the most rows that the cluster currently processes on schedule in one
    request, or 0 if it has no such limit.
    """
    row_count = len(section.ids)
    unrefused_starts: set[int] = set()  # The first row of each batch that may be applied.

    def split_rows() -> Iterator[slice]:
        """Yields at least one range, so that an empty section is also a request with a position."""
        start = 0
        while start == 0 or start < row_count:
            end = section.find_batch_end(start, _MAX_BATCH_BYTES)
            end = min(end, start + (get_paced_row_count() or end))
            yield slice(start, min(end, row_count))
            start = end

    def send_batch(rows: slice) -> tuple[slice, int]:
        unrefused_starts.add(rows.start)
        try:
            return rows, send_write(section.build_arguments(rows))
        except _REFUSALS:
            unrefused_starts.remove(rows.start)
            raise

    def report_batch(rows: slice, position: int) -> int:
        if on_progress is not None:
            on_progress(rows.stop - rows.start)
        return position

    batches = split_rows()
    first_rows = next(batches)
    if first_rows.stop == row_count:
        return report_batch(*send_batch(first_rows))

    # A user keeps its newest exclusions, so those batches must apply in order.
    thread_count = 1 if section.keyword == "EXCLUDE" else _CONCURRENT_BATCH_COUNT
    try:
        with contextlib.closing(
            map_concurrently(send_batch, itertools.chain([first_rows], batches), thread_count)
        ) as outcomes:
            return max(itertools.starmap(report_batch, outcomes))
    except SnapknnError as error:
        if not unrefused_starts:
            raise
        if isinstance(error, _REFUSALS):
            raise UnknownOutcomeError(f"a batch was refused, but others may be applied: {error}") from error
        error.add_note("Other batches of this call may be applied. Repeating the call is safe.")
        raise
