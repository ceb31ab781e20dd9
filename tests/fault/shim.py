"""Controls fault_shim.cc in one process."""

import os
from pathlib import Path

import numpy as np

from tests.support.cluster import BINARY

LIBRARY = BINARY.with_name("libfault_shim.so")
_CONTROL_FIELDS = (
    "clock_offset_s",
    "sync_delay_ms",
    "sync_errno",
    "read_errno",
    "is_disk_hung",
    "affected_call_count",
    "read_delay_ms",
)


class Shim:
    def __init__(self, directory: Path, data_directory: Path) -> None:
        if not LIBRARY.exists():
            raise FileNotFoundError(f"{LIBRARY} is missing: build the CMake target fault_shim")
        self.environment = {"LD_PRELOAD": str(LIBRARY), "FAULT_SHIM_DIRECTORY": str(directory)}
        # Assigning to a field takes effect in the running process.
        self.control = np.memmap(
            directory / "control", [(name, "i8") for name in _CONTROL_FIELDS], "w+", shape=1
        )
        self._data_directory = data_directory
        self._sync_log = directory / "sync.log"
        self.mark_files_durable()

    def mark_files_durable(self) -> None:
        """Call this after changing the data directory of the stopped process."""
        statuses = (path.stat() for path in self._list_files())
        self._sync_log.write_text("".join(f"sync {status.st_ino} {status.st_size}\n" for status in statuses))

    def drop_unsynced_writes(self) -> None:
        """Truncates each file to its synced size, and removes new names whose directory was not synced."""
        synced_sizes: dict[int, int] = {}
        unsynced_names: dict[int, list[Path]] = {}  # By the directory's inode.
        for line in self._sync_log.read_text().splitlines():
            operation, argument = line.split(" ", 1)
            if operation == "sync":
                inode, size = map(int, argument.split())
                synced_sizes[inode] = size
                unsynced_names.pop(inode, None)
            else:
                unsynced_names.setdefault(Path(argument).parent.stat().st_ino, []).append(Path(argument))
        for paths in unsynced_names.values():
            for path in paths:
                path.unlink(missing_ok=True)
        for path in self._list_files():
            status = path.stat()
            os.truncate(path, min(status.st_size, synced_sizes.get(status.st_ino, 0)))
        self.mark_files_durable()

    def _list_files(self) -> list[Path]:
        return [path for path in self._data_directory.rglob("*") if path.is_file()]
