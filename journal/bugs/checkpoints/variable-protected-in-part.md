# Only part of a C++ object or a wide Fortran string was saved

- **Found by:** an independent tester of protected variables and kept files.
- **How it showed:** A struct with `begin()` and `end()` lost its other members, in a broadcast too. A quarter of an ISO 10646 string came back.
- **Cause:** The C++ binding preferred the range. The Fortran binding took letters for bytes.
- **Fix:** A trivially copyable object that holds its elements is protected whole. A wide string's length is multiplied by its letters' size.
- **Test:** `private_state.moved`, `private_state.moved_fortran`.
- **Cost:** Such a variable has another size than in an older checkpoint, which is refused.
