# Large reads and writes on the block failed under `ulimit -v`

**Found by** an independent test of the fixes to the library.

**How it showed.** `read` with a buffer of 512 MiB gave `ENOMEM`, even for five bytes from a pipe.

**Cause.** So that one call stays one, the library had begun to take scratch memory for the whole length.

**Fix.** Without room for that, a regular file goes in pieces. A pipe, a socket or a file that appends gets one piece, and the call falls short.

**Test.** `test_file_calls_on_a_view_need_no_room_for_a_copy_of_it`.

**Cost.** None.
