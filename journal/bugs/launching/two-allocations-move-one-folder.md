# Two allocations both moved one folder

Status: fixed. For its costs today, see [host-without-power-blocks-move.md](host-without-power-blocks-move.md) and the known issue `killed-start-blocks-move`.

- **Found by:** An independent test of the launcher. The data stayed right in five races.
- **How it showed:** Two allocations started at once on a shared folder, and the second moved the cluster away from the first.
- **Cause:** A move asked only whether nodes run. Between a command's look at the description and its nodes' start, nothing showed that it was there.
  Where locks reach all hosts, the two then divided the nodes. Where they do not, both could open the same logs.
- **Fix:** Every command that starts nodes claims the folder before it trusts the description, whether it moves the cluster or not (`cluster/folder_claim`).
  It holds a shared lock, which a move needs alone, and links a notice with its move's number into place. Another allocation waits 10 s for that notice to go, and then asks the nodes again.
  A notice that never expires was set aside: after a time limit, the folder would not open without a person.
- **Second fix:** That notice rests on a clock. Where locks do not reach other hosts, a command that was held up for 10 s, or nodes that were paused or still reading their logs, passed for killed.
  So safety now lies with each node, whichever command starts it (`node/data_lock`). It listens on its port, links the next numbered entry in `node-I/holders`, and only then opens its log.
  It may follow an entry that was emptied, one of its own host, or one whose port refuses connections. It also refuses a description that has moved since its launcher read it.
  A heartbeat in the folder was set aside, since it takes a paused node for a dead one. Copying the log would fence the old node's writes, but not its acknowledgements.
- **Third fix:** A firewall that rejects a running node's port looks just like an ended node. The two ideas that were set aside cover each other's gaps, so both are used, and a refusal only allows the attempt.
  A holder renames a file every 2.5 s, and makes no turn 10 s after its last rename began. A taker that has seen one name for longer renames it too, and the file server lets only one of them succeed.
  That ends the old node's answers. Its writes may still be in its host's cache or its disk thread, so the taker replaces each file by a checked copy (`node/fresh_files`).
  A holder has no lease to end until it has opened all its files. Trusting only an emptied entry would be ten lines, but every killed allocation would then need a person.
- **Test:** `launch.local_locks`; in `launch.moves`, `test_a_second_allocation_is_refused_before_the_first_has_started_a_node` and the next.
- **Cost:** A move after a kill waits 10 s. Where locks do not reach other hosts, the nodes of a host that lost power stay down until it answers again, or the user removes their `holders`.
  So do nodes that were killed while copying their files or reading their logs. Other killed nodes move after 13 s and a copy. A start on the same host waits for nothing.
