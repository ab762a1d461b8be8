"""The disk of the `power` mix keeps synced writes and discards unsynced direct writes."""

import mmap
import os
from pathlib import Path

import pytest
from volatile_disk import VolatileDisk, list_missing_requirements
from write_cache import BLOCK_BYTES

FILE_BYTES = 256 * BLOCK_BYTES
MISSING_REQUIREMENTS = list_missing_requirements()


def write_direct(path: Path, byte: bytes, flags: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | flags)
    with open(descriptor, "wb", buffering=0) as file, mmap.mmap(-1, FILE_BYTES) as aligned_buffer:
        aligned_buffer.write(byte * FILE_BYTES)
        file.write(aligned_buffer)


@pytest.mark.skipif(bool(MISSING_REQUIREMENTS), reason=f"requires {MISSING_REQUIREMENTS}")
def test_power_loss_discards_only_unsynced_writes(tmp_path: Path) -> None:
    disk = VolatileDisk(tmp_path / "disk.image", tmp_path / "data", seed=1)
    synced_path, unsynced_path = disk.mount_directory / "synced", disk.mount_directory / "unsynced"
    try:
        disk.mount_file_system()
        write_direct(unsynced_path, b"0", os.O_SYNC)
        write_direct(synced_path, b"0", os.O_SYNC)
        write_direct(synced_path, b"1", os.O_DSYNC)
        write_direct(unsynced_path, b"1", 0)
        assert set(unsynced_path.read_text()) == {"1"}
        disk.cut_power()
        disk.unmount_file_system()
        disk.mount_file_system()
        assert synced_path.read_text().count("1") == FILE_BYTES
        assert "0" in unsynced_path.read_text()
    finally:
        disk.unmount_file_system()
