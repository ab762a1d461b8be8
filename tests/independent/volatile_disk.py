"""An ext4 file system on a loop device that loses its unsynced writes in a power loss."""

import importlib
import multiprocessing
import os
import random
import shutil
import subprocess
from contextlib import ExitStack
from multiprocessing.process import BaseProcess
from pathlib import Path

from write_cache import BLOCK_BYTES, FUSE_MODULE, serve_image

# The image is sparse. A log replica leaves 512 MiB of its file system free.
IMAGE_SIZE = "4G"


def list_missing_requirements() -> list[str]:
    missing = [] if os.geteuid() == 0 else ["root privileges"]
    missing += [path for path in ("/dev/loop-control", "/dev/fuse") if not os.access(path, os.W_OK)]
    missing += [name for name in ("mkfs.ext4", "mount", "umount") if not shutil.which(name)]
    try:
        importlib.import_module(FUSE_MODULE)
    except ImportError:
        missing.append(f"the Python package {FUSE_MODULE}")
    except OSError:
        missing.append("libfuse")
    return missing


def run_tool(*command: str | Path) -> None:
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"`{' '.join(map(str, command))}` failed: {result.stderr.strip()}")


class VolatileDisk:
    """Creates a file system in `image_path`, to be mounted at `mount_directory`."""

    def __init__(self, image_path: Path, mount_directory: Path, seed: int) -> None:
        self.image_path = image_path
        self.cache_path = image_path.with_suffix(".cache")
        self.mount_directory = mount_directory
        self.rng = random.Random(f"{seed}-{image_path.name}")
        self.cleanup = ExitStack()
        mount_directory.mkdir(parents=True)
        self.cache_path.touch(exist_ok=False)
        image_path.touch(exist_ok=False)
        # Lazy initialization would write and flush in the background.
        options = ["-b", str(BLOCK_BYTES), "-E", "lazy_itable_init=0"]
        run_tool("mkfs.ext4", *options, image_path, IMAGE_SIZE)

    def mount_file_system(self) -> None:
        context = multiprocessing.get_context("spawn")
        child_pipe, self.pipe = context.Pipe(duplex=False)
        arguments = (self.image_path, self.cache_path, child_pipe, self.rng.random())
        server = context.Process(target=serve_image, args=arguments, daemon=True)
        server.start()
        child_pipe.close()
        while self.cache_path.stat().st_dev == self.image_path.stat().st_dev:
            server.join(0.01)
            if server.exitcode is not None:
                raise RuntimeError(f"cannot mount a FUSE file system at {self.cache_path}")
        self.cleanup.callback(self.join_server, server)
        # The kernel detaches the loop device asynchronously, and the server exits after that.
        self.cleanup.callback(run_tool, "umount", "--lazy", self.cache_path)
        run_tool("mount", "-t", "ext4", "-o", "loop", self.cache_path, self.mount_directory)
        self.cleanup.callback(run_tool, "umount", "--lazy", self.mount_directory)
        self.cleanup.callback(self.pipe.close)

    def join_server(self, server: BaseProcess) -> None:
        server.join(30)
        if server.exitcode != 0:
            raise RuntimeError(
                f"the FUSE server of {self.image_path} has exit code {server.exitcode}, expected 0"
            )

    def cut_power(self) -> None:
        """Block every later sync until `unmount_file_system`, and never complete its writes."""
        self.pipe.send("power_loss")

    def unmount_file_system(self) -> None:
        """Discard the write cache. Send SIGKILL to the disk's users first, as syncs now return."""
        self.cleanup.close()
