# An attach that waited held up its process's other handles

- **Found by:** An independent test of the library.
- **How it showed:** While an attach asked two nodes whether they are of one cluster, other threads' attaches and detaches waited, for up to eight leases.
- **Cause:** It kept the list of the process's links locked meanwhile.
- **Fix:** It borrows the one link that it asks through, and looks at the list again afterwards. Closing that link interrupts the question.
- **Test:** `test_an_attach_that_waits_to_tell_them_apart*` of `client_names`.
- **Cost:** None.
