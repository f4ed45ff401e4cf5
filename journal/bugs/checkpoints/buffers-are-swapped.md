# Checkpoints saved the wrong one of two swapped buffers

- **Found by:** the developers.
- **How it showed:** After `u, v = v, u` or `std::swap(u, v)` with no new protection, a restart from an odd step went on from the other time level,
  with status 0.
- **Cause:** The library has only the address, and a swap frees nothing.
- **Fix:** None. This was built, and undone. The bindings that can see the variable refuse the checkpoint. C++ tells the library where the vector lies. Python notes which
  variables, attributes and items hold the array, and refuses once none of them does and one has a like array. Its first version refused a loop
  variable that went over all fields, so a holder that has served two names no longer counts, and holders are noted again at the first restore.
  Following the variable was rejected: a stale holder would then save other bytes in silence. **No fix is possible in C**, nor in Fortran, whose
  binding gets a copy of the descriptor. Take a program that swaps two pointers, and one that uses `levels[step % 2]`. Both protect both buffers, and
  up to a failure they make the same calls with the same bytes at the same addresses. After a restart from an odd step the first needs its buffers
  exchanged, and the second must not have that. The second follows the manual, so it cannot be refused either. Looking for the pointer in static data
  does not part them, since the second may keep one too.
  An independent tester then showed both missed swaps and refused right programs in Python. It now takes two of three signs: arrays have gone round
  among their holders, the array has left all of them, and the holder is called as the protection is. Other swaps go unseen. Looking at a function's
  variables had also erased names that `exec` had set.
  In C++ a vector that was moved from and used again had passed for swapped. Its old elements must now be found in a vector within a kilobyte of it.
  The old array must also still be held beside the new, and lists of over two do not count: a reused name and a ring of members had been refused.
  **After three rounds each rule still refused some right program, and missed some swaps, so all were taken out.** The search had also made a
  checkpoint take 160 times the processor time beside a large list.
- **Test:** `Python.test_buffers_that_are_swapped_behind_the_librarys_back`, which is expected to fail.
- **Cost:** None.
