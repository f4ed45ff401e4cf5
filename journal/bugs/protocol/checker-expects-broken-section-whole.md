# The simulator expected a broken section to be whole

- **Found by:** Seed 930000499533 at 57ac8cad: "loaded 7 from page 20 word 0, not 8".
- **Cause:** The checker's error. A worker's host stood aside between the two stores of its section, and its lock was broken. The next holder was told `holder_died`, and loaded the latest value of each word. Nobody had stored 8 there.
- **Fix:** A holder that is told so expects the second word to lag by just the sections that are unfinished in its attempt. Any other still expects the two to be equal.
  A second reader found that this let a former holder run on, so each store now requires that no later section has begun.
- **Cost:** None. The product is unchanged.
