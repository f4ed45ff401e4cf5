"""Whether this kernel can confine a rehearsal."""

import ctypes

CREATE_RULESET = 444
HAS_LANDLOCK = ctypes.CDLL(None).syscall(CREATE_RULESET, None, ctypes.c_size_t(0), 1) >= 3
REHEARSE = ("rehearse",) if HAS_LANDLOCK else ("rehearse", "--may-write", "/")
