# Closing the library's descriptors opened revoked frames to a copy

- **Found by:** a test of the alias that failed now and then on crowded cores.
- **How it showed:** A rank closed all descriptors while it filled an import. The copy went on into a frame that its node had revoked and filled again, in the moment before the rank was ended.
- **Cause:** The last close of the alias's userfaultfd ends its watch. The library's thread only held that file while it was in `poll`.
- **Fix:** That thread takes a table of descriptors of its own, as a child of `fork` does, so the program cannot close the last one.
- **Test:** `Alias.ClosingTheDescriptorsOpensNoRevokedFrameToACopyUnderWay`.
- **Cost:** None.
