# A child's refused refresh sent halos

**Found by** an independent test of the clients.

**How it showed.** The neighbours got the cells of that moment in place of the parent's.

**Cause.** The mailboxes were filled before any request noticed the fork.

**Fix.** The check comes first.

**Test.** `test_a_childs_refused_refresh_sends_nothing`.

**Cost.** None.
