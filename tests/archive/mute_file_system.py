"""Mounts a FUSE file system that takes calls and answers none. No signal ends such a call.

Run it in a mount namespace of its own. Its end releases the callers.
"""

import ctypes
import os
import struct
import sys

device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
assert ctypes.CDLL(None).mount(b"mute", os.fsencode(sys.argv[1]), b"fuse", 0, options.encode()) == 0
(greeting,) = struct.unpack_from("<8xQ", os.read(device, 1 << 17))
os.write(device, struct.pack("<IiQ6I", 40, 0, greeting, 7, 22, 0, 0, 0, 4096))
print("mounted", flush=True)
while True:
    os.read(device, 1 << 17)
