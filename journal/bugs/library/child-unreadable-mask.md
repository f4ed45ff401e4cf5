# A forked child crashed if it waited with an unreadable signal mask

Status: replaced by [fork-maps-the-block.md](../../fork-maps-the-block.md).

- **Found by:** an independent test of the latest fixes.
- **How it showed:** `ppoll`, `pselect`, `epoll_pwait`, `epoll_pwait2` and `sigsuspend` died of `SIGSEGV` on a bad pointer, where libc gives `EFAULT`.
- **Cause:** In a child, the library copies the mask [to take `SIGSEGV` out of it](child-first-use.md). libc leaves the reading to the kernel.
- **Fix:** The kernel checks the pointer first, in a `rt_sigprocmask` that changes nothing. An unreadable mask is passed on as it is, and of any other only the kernel's 8 bytes are copied.
- **Test:** `Mapping.AChildOfForkThatPollsWithAnUnreadableMaskGetsAnError`.
- **Cost:** One more system call for each such wait in a child.
