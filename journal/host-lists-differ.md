# `status` said healthy while hosts went by different lists

**Found by** an independent tester of the operator's tools.

**How it showed.** Two `cluster add` commands reached the hosts in different orders, so node 6 was one machine for some and another for the rest.

**Cause.** Lists were compared by their number of entries and marks.

**Fix.** They are compared by a digest of every address, port, domain and mark, which each batch carries.

**Test.** `Finding.ASurveySaysThatHostListsOfOneLengthDiffer`.

**Cost.** None.
