# A process releases its views before an array is cut anew

Status: current.

It replaces [own-view-after-recut.md](bugs/arrays/own-view-after-recut.md), and extends [views-after-cells-move.md](bugs/arrays/views-after-cells-move.md).

**Problem.** Cells move within the array's place. After its own opening, a process's earlier pointers showed other cells. After another process's, `fdsm_read` at an old offset gave `FDSM_OK` and 1000 for a cell that held 7.

## A process's own views

| option | outcome |
| --- | --- |
| Protect the old pages | The new tile lies in them |
| Give the new tile other addresses | The node would need a map for each process, and an offset would no longer be a distance from the block's start |
| Turn Python's old views into copies | Their slices stay on the block |
| Refuse the opening until the program has released the view | **Chosen.** It costs one call in a program that fills a plain array and then tiles it. No example does |

The ranks agree on the refusal in one more meeting, so all get it and nothing has changed. The rule is about views and not about moves, which closes two further cases: a plain view that
another process had outdated came back to life when its holder opened the tile as it lay, and so did an outdated tile when its holder asked for the plain array after a load.

Python could release an array when its last view dies. But `at = block.offset_of(block["a"])` keeps an offset and no view, and would lose its checks. So it releases only when a call has been refused, and calls again.

## Offsets

A write or atomic in a watched view names the view's arrangement, as a put does, and the node refuses it once that is outdated. The library then looks where the cells lie, and repeats the pages that were refused or fails.
A check in the library alone would leave a window in which the write lands in another cell. The price is that such an operation brings the page to its node, and is not shipped to the owner.
Arrays of one element have no cut, and are exempt.

A read needs no help from the node but its arrangement, which is now in the channel: a node learns of a move before it gets any page that shows it. The read compares that before and after, with no lock.

Ranks' views are not watched, since their cells move only by their own opening. Watching them would cost each rank a thread, the shipping of its atomics, and a copy of its tile at each restore.
Their forked children's and workers' are.
