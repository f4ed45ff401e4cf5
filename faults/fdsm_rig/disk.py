"""A host's own small file system, which can fill up, or lose what was not synced. It needs root."""

import contextlib
import fcntl
import os
import struct
import subprocess
import time
from pathlib import Path

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Disk:
    def __init__(self, image: Path, folder: Path, size: str = "256M") -> None:
        self.image, self.folder = image, folder
        folder.parent.mkdir(0o700, exist_ok=True)
        folder.mkdir(0o700)
        subprocess.run(["mkfs.ext4", "-q", image, size], check=True, stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self.image, self.folder], check=True)

    def unmount(self) -> None:
        self.require_mounted()
        while subprocess.run(["umount", self.folder], stderr=subprocess.DEVNULL).returncode:
            time.sleep(0.05)

    def require_mounted(self) -> None:
        if not self.folder.is_mount():
            raise RuntimeError(f"{self.folder} is not a disk of the rig's")

    def cut_power(self) -> None:
        self.require_mounted()
        root = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(root)
        self.unmount()
        self.mount()

    def fill(self) -> None:
        self.require_mounted()
        with (self.folder / "filler").open("wb") as file:
            size = 0
            for step in (1 << 24, 1 << 18, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(file.fileno(), size, step)
                        size += step

    def make_room(self) -> None:
        (self.folder / "filler").unlink()
        self.settle()

    def settle(self) -> None:
        """Syncs the rig's own changes, or a later power cut would harm one more disk than planned."""
        subprocess.run(["sync", "--file-system", self.folder], check=True)
