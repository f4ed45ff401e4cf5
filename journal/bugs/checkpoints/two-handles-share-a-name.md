# Two handles protected one name, and got each other's values

- **Found by:** an independent tester of protected variables and kept files.
- **How it showed:** The ocean and the ice of one process each attached, and each protected `temperature`. After a kill both had the ice's values,
  with status 0.
- **Cause:** Each handle had a registry of its own, but the table in the block is the rank's. Four globals and two walks over the handles kept the
  registries roughly in step.
- **Fix:** A process has one `PrivateState` for each cluster. A variable remembers its handle, and its name is refused in the others until that is
  detached.
- **Test:** `Variables.test_a_name_belongs_to_one_handle_until_that_is_detached`.
- **Cost:** None.
