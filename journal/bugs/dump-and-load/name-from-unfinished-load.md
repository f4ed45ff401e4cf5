# A program got a name from an unfinished load, and its pointer led into another array

- **Found by:** an independent test of the latest fixes.
- **How it showed:** `fdsm load --replace` was killed while it made names. A program that had attached earlier asked for an array, and got
  the image's offset. After `fdsm dump --restore` its pointer read and overwrote the array that lay there before.
- **Cause:** Only new names were refused during a load, and only programs that had attached during it could not find one.
- **Fix:** Outside a job, every call that creates, finds, lists or gets an array reads the stamp before and after the directory. It is refused if
  either says that the block is being loaded, and looks again if the arrangement has changed.
- **Test:** `test_a_program_gets_no_name_from_a_load_that_was_cut_short`.
- **Cost:** Outside a job, one more round trip to create an array, and two more to find, list or get. Python's `get` and `put` list twice.
  While a load is unfinished, `fdsm arrays` still shows the names as they stand.
