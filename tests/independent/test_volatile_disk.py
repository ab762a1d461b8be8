"""The disk of the `power` mix keeps synced writes and discards unsynced direct writes."""

import mmap
import multiprocessing
import os
from pathlib import Path

import pytest
from volatile_disk import VolatileDisk, list_missing_requirements
from write_cache import BLOCK_BYTES, WriteCache

FILE_BYTES = 256 * BLOCK_BYTES
MISSING_REQUIREMENTS = list_missing_requirements()


def write_direct(path: Path, byte: bytes, flags: int) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | flags)
    with open(descriptor, "wb", buffering=0) as file, mmap.mmap(-1, FILE_BYTES) as aligned_buffer:
        aligned_buffer.write(byte * FILE_BYTES)
        file.write(aligned_buffer)


def test_write_cache_stores_only_what_is_synced_before_a_power_loss(tmp_path: Path) -> None:
    image_path = tmp_path / "disk.image"
    image_path.write_bytes(b"000")
    receiver, sender = multiprocessing.Pipe(duplex=False)
    with image_path.open("r+b") as image:
        cache = WriteCache(image.fileno(), receiver)
        cache.write("/", b"1", 0, 0)
        cache.fsync("/", 0, 0)
        cache.write("/", b"2", 1, 0)
        sender.send("power_loss")
        sender.close()
        cache.fsync("/", 0, 0)
        assert cache.read("/", 3, 0, 0) == b"120"
    assert image_path.read_bytes() == b"100"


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
