"""Sends a section of any size as a series of requests."""

import collections
import concurrent.futures
from collections.abc import Callable, Iterator

from snapknn.connections import Argument
from snapknn.errors import SnapknnError
from snapknn.writes import Section

ProgressCallback = Callable[[int], object]

_MAX_BATCH_BYTES = 4 << 20
_CONCURRENT_BATCH_COUNT = 4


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
    max_batch_row_count = _MAX_BATCH_BYTES // section.get_row_bytes()

    def split_rows() -> Iterator[slice]:
        """Yields at least one range, so that an empty section is also a request with a position."""
        start = 0
        while start == 0 or start < row_count:
            end = start + min(get_paced_row_count() or max_batch_row_count, max_batch_row_count)
            yield slice(start, min(end, row_count))
            start = end

    def send_batch(rows: slice) -> tuple[slice, int]:
        return rows, send_write(section.build_arguments(rows))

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
    position = 0
    with concurrent.futures.ThreadPoolExecutor(thread_count) as executor:
        futures = collections.deque([executor.submit(send_batch, first_rows)])
        try:
            for rows in batches:
                if len(futures) == thread_count:
                    position = max(position, report_batch(*futures.popleft().result()))
                futures.append(executor.submit(send_batch, rows))
            return max(position, *(report_batch(*future.result()) for future in futures))
        except SnapknnError as error:
            error.add_note("Other batches of this call may be applied. Repeating the call is safe.")
            raise
