# The checks of the launchers kept a crowded job from starting

**Found by** an independent test of load and the network.

**How it showed.** With 60 hosts on one core no rank started in 100 s, and healthy hosts were given up.

**Cause.** Slow keepers counted as missing. Each launcher then surveyed every second and made up to 32 TLS connections each time, which kept them slow.

**Fix.** In trouble, the pause between surveys grows with the number of launchers. The leader asks up to 32 missing nodes about their disks and the others share 32 more, at every third survey after the first few. That job now takes 13 s.

**Test.** `test_hosts_do_not_bury_missing_keepers_in_questions` counts 52 questions, where there were 192.

**Cost.** In a large job, a launcher that does not lead may say up to 15 s late that a wait is over.
