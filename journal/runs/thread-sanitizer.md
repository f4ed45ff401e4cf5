# Nodes and launchers under ThreadSanitizer

No process can map the block under it, so only `fdsm` itself is built with it, and the ranks are plain. That covers the threads of the disk, the deputy, the log, the supervisor, the errands and the archive.

It ran the archive's tests of the ocean, of faults and of several hosts, those of `fdsm join` and of bad disks, and the storage tests of failing disks. CI keeps three of those.

| report | verdict |
| --- | --- |
| The deputy read a descriptor whose number it had loaded with no ordering | Harmless, since only the number passes. It now has release and acquire. The node may still close it during the read, which can give one wrong sign of headway |
| The log's last reference | False: Debian's spdlog is not instrumented |
| Many in the supervisor | False: the tool took `clone` for a fork, and the parent for the child. That build calls glibc's other name for it |

With those three dealt with, there was no report. Two things crash under the tool itself: a function's choice by processor, which that build leaves out, and the transport's test of a host's name.
The threads of the library are not covered.
