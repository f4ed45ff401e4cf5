# A load that was refused at the last moment left traces

- **Found by:** Reading, after [an earlier fix](held-lock-cuts-load-short.md).
- **How it showed:** A program created an array while a load was starting on a block with no checkpoint. The load said that nothing was loaded, and the next job's restore undid all that had been written since. By reading, a refused load also made one that had been cut short pass for another.
- **Cause:** A load takes a checkpoint for its way back before it closes the block, and only then can be sure of its checks. Calling it off put back nothing but the block's state.
- **Fix:** It also drops that checkpoint, unless another process has taken or restored one meanwhile, and puts back the earlier load's target.
- **Test:** `dump.whole_loads`, which failed before, and `Transitions.ALoadThatIsCalledOffLeavesTheOneThatWasCutShortToBeRepeated`. The second trace needs a timeout at that moment, and was not made on real nodes.
- **Cost:** None. A load that is killed still leaves that checkpoint, as its way back.
