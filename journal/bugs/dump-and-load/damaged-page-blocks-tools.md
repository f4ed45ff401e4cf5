# One damaged page kept dumps and loads from the whole block

Status: fixed for the commands. Open for a program's write.

- **Found by:** a tester of the operator's tools.
- **How it showed:** Five pages had no good copy. `dump --salvage` timed out on them. A load timed out too, and left the block closed and its lock held, so that nothing more could be dumped.
- **Cause:** `--salvage` knew only of lost shards. A write waits at its page's owner for the old bytes, and a process's locks pass on only once its writes have settled.
- **Fix:** Both commands ask which pages have no good copy, and try to read those, since only an earlier version may be damaged. `--salvage` fills the unreadable ones. A load over one is refused before it closes the block.
- **Still open:** `write-to-damaged-page-stays`. The owner would have to promise never to apply such a write, and take a write of a whole page without the old bytes. Both change the protocol, and neither was tried. A survey names at most 256 damaged pages, so the commands still time out on any beyond those.
- **Test:** `folders.damage`.
- **Cost:** A survey for each load and salvage, which takes up to a third of a lease while a host is down. Two leases more if a page is unreadable.
