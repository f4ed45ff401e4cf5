# Closing the library's descriptors switched the guard off

- **Found by:** an independent test of the library.
- **How it showed:** A program called `closefrom(3)` and opened files. It was not killed, and later loaded a stale
  value.
- **Cause:** The guard took a readable file with the number of its eventfd for the order to stop. Calls wrote the node's
  wake-up into whichever file had that number.
- **Fix:** The guard stops only on a flag. The library remembers which file each of its descriptors stands for, and
  looks before it uses or closes one.
- **Test:** `Threads.AProcessThatClosesAndReusesTheLibrarysDescriptorsIsEnded`,
  `Descriptors.FilesThatHaveTakenTheLibrarysNumbersAreLeftAlone`.
- **Cost:** One `fstat` for each call that must wake its node.
