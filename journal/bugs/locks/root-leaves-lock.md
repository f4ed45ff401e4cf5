# Root's refused `cluster retire` locked the owner out

**Found by** an independent test of the operator's tools.

**How it showed.** It left a `cluster.lock` that belonged to root, so the owner could no longer add, retire or forget.

**Cause.** The lock file was made before the folder's owner was checked, and through any link of that name.

**Fix.** The check comes first, and no link is followed.

**Test.** `test_a_refused_change_leaves_nothing_in_another_users_folder`.

**Cost.** None.
