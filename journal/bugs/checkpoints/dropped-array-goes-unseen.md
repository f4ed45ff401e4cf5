# A dropped array was saved in Python 3.14, or if it came from a pickle

- **Found by:** an independent tester of the clients.
- **How it showed:** A model that stepped by `u = u + 1` was not refused, and ended with 39 for 60 after a clean stop.
- **Cause:** 3.14 passes a local variable with no new reference, so it passed for a temporary. An unpickled array does not own its memory, so it was
  not watched.
- **Fix:** On 3.14 the caller's variables are looked at too. References are counted along the whole chain from an array to its memory, which may end
  in `bytes` or a `bytearray`. So a temporary view of a temporary is no longer refused.
- **Test:** `Python.test_nor_is_a_local_or_unpickled_one`, which was also run with 3.14.
- **Regression:** An independent tester found that a temporary `numpy.frombuffer` of a local `bytearray` was then refused. A temporary is now
  watched only if the program holds the array that it views (`Python.test_a_temporary_array_over_*`).
- **Cost:** None.
