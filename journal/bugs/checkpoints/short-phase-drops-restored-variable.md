# A phase that a restart passed through dropped a later one's value

- **Found by:** an independent tester of the clients.
- **How it showed:** Members protected `u` in turn, and the first was over before any checkpoint. After a kill in the second, that went on from its
  first values with status 0. So it did if the first changed `u` after its loop, or a phase of another size came between.
- **Cause:** The refusal rested on guesses about the phase that had taken the value, and let off names that looked like a particle array.
- **Fix:** A value records a digest of the bytes with which its protection began. If a protection begins with those before any step, and an earlier
  one has been given the value, it is refused.
  A second tester showed a phase that begins from the last one's result, which has other bytes after a restart. So a name now passes for a particle
  array only if it has had other sizes, or its protections last under four steps. The same tester showed the new rule refusing a resized array that
  begins as zeros each time, which is now let off.
- **Test:** `Names.test_nor_does_one_that_was_short_or_has_changed_it_or_had_another_size`.
- **Cost:** 20 bits of each entry, taken from the digest of its form.
