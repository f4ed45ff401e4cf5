# A wait that was repeated after a short timeout never ended

- **Found by** independent tests of the library and of the bindings.
- **Showed as** `fdsm_tile_refresh` timing out for ever, with timeouts up to 50 ms, although the neighbours' cells were there.
- **Cause.** The node holds a ready answer back while the next round's pages are due. A timeout threw the answer away, and the
  repeat counted as a new round, with new patience.
- **Fix.** A timeout delivers an answer that is ready. The same wait again belongs to the same round.
- **Test.** `Exchanges.AWaitWhoseWordIsThereSucceedsHoweverShortItsTimeout`.
- **Cost.** A loop that waits only for one value of one word, again and again, no longer has its pages moved ahead of time.
