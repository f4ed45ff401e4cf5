# Keeping lent pages from a node's other processes

Status: current.

**Problem.** All processes of a node map one memory file, and any of them got any page that the node held. So a monitor on a rank's host could load a store
that was then lost, and the next attempt's ranks could load the last one's leftovers before their restore. The model of lending finds both when its rule for paging is removed.

**Options.**

| design | result |
| --- | --- |
| A flag for each process: it sees only saved pages | Not built. A rank must be able to store before its restore, so it must map writable pages while it is kept from leftovers. The flag would have to stay on until the node's last leftover was saved, and hold up all stores until then |
| Hide every unsaved page when the attempt ends | Not built. It copies up to 256 MB that the restore is about to write off, on the path of each restart, and does nothing about monitors while the job runs |
| A second memory file with the saved bytes | Not built. Monitors would never hold up a page, but each save would cost a copy, and exclusion between the two files would be a second coherence protocol |
| Two more states of a page, `lent` and `lent_writable`, and a flag for each process that borrows | Chosen |

The engine says which pages are lent, and the memory only enforces it, so the simulator runs the same decisions as the daemon. The state outlasts the attempt, and ends only
when the page is saved or discarded. So a mistake in the engine's handling of such a fault costs a wait, and not a wrong load.

**Cost.** On a node with only ranks: one more store to the table when a page is opened, and no system call. If another process has the page mapped, opening it punches a hole and
copies the page back, as when a view is outdated, and the rank faults once more. That needs nothing of Linux 6.4.

**A wrong guess.** The table's `unsaved` seemed enough to tell what others must not map. But a job that never restores has such pages too, and its neighbours may load and store them as ever.

**Test.** `LentPages.*` plays the engine against the kernel, with and without what 6.4 added. `lending.onlookers` has outsiders load, read and wait on the storing rank's node, the loading rank's and a spare,
and then kills both ranks' nodes. It runs again with a preloaded library that refuses the newer call. Four planted bugs each fail it: no check at a fault, no unmapping at an opening, a cached read of a lent page, and a wait that takes one without borrowing.
