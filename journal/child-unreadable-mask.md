# A forked child crashes if it waits with an unreadable signal mask

- **Found by:** an independent tester of the latest fixes.
- **How it showed:** `ppoll`, `pselect`, `epoll_pwait`, `epoll_pwait2` and `sigsuspend` died of `SIGSEGV` on a bad pointer, where libc gives `EFAULT`.
- **Cause:** In a child, the library copies the mask [to take `SIGSEGV` out of it](child-first-use.md). libc leaves the reading to the kernel.
- **Fix:** None was tried: `child-unreadable-mask` is open. The kernel would have to check the pointer first, at a system call for each wait, and
  a mask in a block that the child has yet to map would need an exception.
- **Test:** `Mapping.AChildOfForkThatPollsWithAnUnreadableMaskGetsAnError`, which is expected to fail.
