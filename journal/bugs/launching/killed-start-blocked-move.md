# A node that was killed as it started blocked all other hosts

- **Found by:** The developers. An independent tester of guards and limits made it repeat.
- **How it showed:** Where locks do not cross hosts, nodes were killed as they opened their logs. No other host could start them until someone removed `holders`.
- **Cause:** A holder had no lease until it had opened its files. One that was only paused could otherwise wake, and open its successor's files by their names.
- **Fix:** On Lustre, GFS2 and OCFS2 the lease begins at once, and the node opens its data through a link of its own. A successor removes that link before it copies the files.
  Other file systems let a host find a removed link in its cache, so there the refusal stays. So it does after a kill in the few calls before the lease is made.
- **Test:** `launch.killed_starts`, with a stand-in for Lustre. `killed-start-blocks-move` is expected to fail.
- **Cost:** Such a node's messages name its files by that link.
- **Checked:** An independent tester killed real nodes at that point: three of three passed, and 0.3.0 fails. A trigger that matches the log's plain path, as `strace -P` does, no longer fires.
