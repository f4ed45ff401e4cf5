# Two packages' copies of libibverbs or liburing were taken for one

- **Found by:** an independent test of [the fix for one copy](own-copy-of-pinning-library.md). Reading the code then showed the second fault.
- **How it showed:** The second package's `ibv_reg_mr` ran in the first one's copy. And a copy that was loaded before `fdsm_map`, under a name of its own, was not checked at all, so it could pin the block.
- **Cause:** There was one check for each function, with one original behind it. A check cannot go by its return address, which after a tail call is not in the package.
- **Fix:** Each copy gets checks of its own, as each OpenMP runtime does. An object that has just been loaded is bound to those of the copy that it was linked with, or that it is.
  A global copy still comes first, as it does without the library. `fdsm_map` puts the checks in front of every copy that is loaded already.
- **Test:** `test_packages_each_reach_their_own_copy` and `test_a_copy_that_was_loaded_before_the_mapping_is_checked` in `client_loading`.
- **Cost:** Loading an object walks the list of loaded ones. A process may have 64 copies. An object that does not call `__gmon_start__`, or whose program was built with `-pg`, is served as before.

**Two bugs that this caused**, found by an independent test of the change. A stand-in counted as free once its copy's symbol had been diverted, so one plugin's calls went to another's copy, and crashed
after its `dlclose`. It is now in use while its copy is loaded (`test_its_calls_stay_with_it*`). And a look-up left its error for the program's `dlerror` (`test_loading_it_leaves_no_error*`).
