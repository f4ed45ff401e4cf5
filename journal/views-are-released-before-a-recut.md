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
A check in the library alone would leave a window in which the write lands in another cell.

At first such an operation brought the page to its node, since the owner would not have known its arrangement. With 32 processes on 16 nodes adding to one word, on three busy cores, that gave 454, 204 and 646
a second, where shipping had given 4,144, 1,520 and 6,336. So a bundle now names its earliest arrangement. An owner that knows a later one refuses the whole bundle, and the sender, who has learnt that from the answer,
sends the rest again. Otherwise the owner invalidates first and holds reads back until the save has ended, as it did for its own programs. An opening waits until all tenants have heard, and so every owner has.

Atomics a second on that word, with nodes in memory so that a shared disk's noise is left out, in three alternating runs:

| design | runs |
| --- | --- |
| Shipped and unchecked, as before | 22,718, 22,151 and 23,019 |
| The page is brought | 1,101, 1,287 and 1,276 |
| Shipped, and checked by the owner | 14,366, 26,815 and 27,494 |
Arrays of one element have no cut, and are exempt.

A read needs no help from the node but its arrangement, which is now in the channel: a node learns of a move before it gets any page that shows it. The read compares that before and after, with no lock.

## A rank's processes

A process's own openings and restores keep its views good. Watching those too would cost each rank a copy of its tile at each restore, and its atomics would wait for invalidations before their saves.

| who is spared | outcome |
| --- | --- |
| Any process of a rank but forked children and workers | A program that a rank had started with `subprocess` read outdated cells |
| Those, from their first collective call on | Two processes that took turns at the collective calls were both spared, and each read other cells after the other's opening or restore |
| Those that have passed a collective call since another process of the rank began an opening or a restore | **Chosen.** The node sees all of a rank's calls, so it need not guess, and the library treats all views alike |

The node takes the arrangement off a spared process's changes in a plain array. Another process's opening waits for those that are under way.
