# A put was not atomic within a page

**Found by** an independent test of the clients.

**How it showed.** Gets saw some rows of a page new and some old, and two puts left it mixed.

**Cause.** Each row was an operation of its own.

**Fix.** One masked write for each page, and a get reads each page once.

**Test.** `test_a_put_changes_each_page_at_once`.

**Cost.** A new kind of operation on the wire.
