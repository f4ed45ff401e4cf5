# Forked children died of `SIGSEGV` on their parent's pointers

Status: replaced by [fork-maps-the-block.md](../../fork-maps-the-block.md).

- **Found by:** independent tests of the library and the bindings.
- **How it showed:** A pool's worker crashed after it had closed a handle of its own. So did a child with all signals
  blocked, and one from `_Fork` or `syscall`.
- **Cause:** A mapping of the child's own ended its inheritance for good. A blocked `SIGSEGV` never reaches the handler
  that maps the block, and those forks run no handlers.
- **Fix:** The inheritance comes back when the child's mapping goes, and other threads wait meanwhile. Such a child
  keeps `SIGSEGV` unblocked. The library stands in front of those forks.
- **Test:** `Children.KeepTheirParentsPointersAfterAHandleOfTheirOwn`,
  `Children.MayBlockAllSignalsBeforeOrAfterTheFork`, `Children.OfAForkWithNoHandlersAreHeirsToo`.
- **Cost:** None.
