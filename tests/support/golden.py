"""Clusters' folders as a release wrote them."""

import re
import secrets
import tarfile
from pathlib import Path

from user import own_subnet


def unpack(tar: Path, folder: Path) -> Path:
    with tarfile.open(tar) as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            for parent in reversed(Path(member.name).parents):
                (folder / parent).mkdir(mode=0o700, exist_ok=True)
            contents = archive.extractfile(member)
            assert contents is not None
            (folder / member.name).touch(mode=0o600)
            (folder / member.name).write_bytes(contents.read())
    for description in folder.rglob("cluster.toml"):
        description.with_name("key").touch(mode=0o600)
        description.with_name("key").write_text(secrets.token_hex(32) + "\n")
        # Other runs of a test have the same ports.
        description.write_text(re.sub(r"127\.[0-9.]+", own_subnet() + "1", description.read_text()))
    return folder
