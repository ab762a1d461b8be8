"""A FUSE file that serves a disk image through a volatile write cache.

A loop device translates each cache flush into an fsync of its backing file. Only that fsync
writes to the image, so a power loss discards unsynced O_DIRECT writes too.
"""

import contextlib
import importlib
import mmap
import os
import random
import stat
from multiprocessing.connection import Connection
from pathlib import Path

BLOCK_BYTES = 4096
# Imported on demand, because the other fault mixes do not need it.
FUSE_MODULE = "mfusepy"


class WriteCache:
    """The FUSE operations. Their names and parameters are those of mfusepy.

    A message on `pipe` cuts the power: `image_descriptor` is no longer written, and fsync blocks
    until the pipe closes. The sender closes it when no process can observe the result.
    """

    use_ns = True

    def __init__(self, image_descriptor: int, pipe: Connection) -> None:
        self.image_descriptor = image_descriptor
        self.pipe = pipe
        self.content = mmap.mmap(image_descriptor, 0, access=mmap.ACCESS_COPY)
        # The offset and content of each block written since the last fsync, in write order.
        self.dirty_blocks: list[tuple[int, bytes]] = []
        self.has_power = True

    def poll_power_loss(self) -> None:
        if self.has_power and self.pipe.poll():
            self.has_power = False
            with contextlib.suppress(EOFError):
                while True:
                    self.pipe.recv()

    def getattr(self, path: str, handle: int | None = None) -> dict[str, int]:
        return {"st_mode": stat.S_IFREG | 0o600, "st_nlink": 1, "st_size": len(self.content)}

    def read(self, path: str, size: int, offset: int, handle: int) -> bytes:
        return self.content[offset : offset + size]

    def write(self, path: str, data: bytes, offset: int, handle: int) -> int:
        self.content[offset : offset + len(data)] = data
        if self.has_power:
            for start in range(0, len(data), BLOCK_BYTES):
                self.dirty_blocks.append((offset + start, data[start : start + BLOCK_BYTES]))
        return len(data)

    def fsync(self, path: str, datasync: int, handle: int) -> int:
        self.poll_power_loss()
        if self.has_power:
            for offset, block in self.dirty_blocks:
                os.pwrite(self.image_descriptor, block, offset)
            self.dirty_blocks.clear()
        return 0


def serve_image(image_path: Path, mount_path: Path, pipe: Connection, seed: float) -> None:
    """Serve until `mount_path` is unmounted, then persist a random subset of the dirty blocks."""
    # Ctrl-C must not stop this process before the file system above it is unmounted.
    os.setsid()
    with image_path.open("r+b") as image:
        cache = WriteCache(image.fileno(), pipe)
        fuse = importlib.import_module(FUSE_MODULE)
        try:
            fuse.FUSE(cache, str(mount_path), foreground=True, nothreads=True)
        except RuntimeError:
            # libfuse fails with ECONNABORTED if the unmount races with its read of a request.
            if not pipe.poll():
                raise
        rng = random.Random(seed)
        persist_probability = rng.choice([0, 0, 0.5, 0.9])
        for offset, block in cache.dirty_blocks:
            if rng.random() < persist_probability:
                os.pwrite(image.fileno(), block, offset)
