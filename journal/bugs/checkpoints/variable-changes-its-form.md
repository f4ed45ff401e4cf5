# A NumPy array came back in the other order

- **Found by:** an independent tester of protected variables and kept files.
- **How it showed:** A model protected each new `u = (a @ u.T).T` under one name, as the manual said. After a kill the field was scrambled.
- **Cause:** Only an address and a size reached the library, so bytes in Fortran's order were put into a first array in C's.
- **Fix:** `fdsm_protect_as` takes a form, which the Python and Fortran bindings fill in. A change is refused at the call, so a trial with no failure
  shows it. Its digest is saved in spare bytes of the entry, and checked when the value is put back. Earlier values have none, and are accepted.
- **Test:** `Python.test_another_type_shape_or_order_is_refused`, `private_state.moved_fortran`.
- **Cost:** A program that reshapes a protected array must end its protection first.
