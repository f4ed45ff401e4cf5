# An idle node kept the memory that its start had taken

**Found by** the full test suite, under load.

**How it showed.** `Mapping.A64GigabyteBlockCostsOnlyWhatIsTouched` twice found a node at 25.2 MB, against the 25 MB of docs/sizing.md. Most took 20 to 23 MB.

**Cause.** Files and rings took 13.7 MB on every node, and the heap had 5.2 MB in use. But the resets at a start raised the heap to between 6.6 and 11.9 MB, or 23 MB on a crowded core, and the allocator is told to keep what is freed.

**Fix.** A node that uses little of its heap gives the free part back after two idle seconds. Each then takes about 19 MB. Going by the heap's extent left out the nodes with the largest bursts.

**Test.** That test, with the same limit. It now looks at all five nodes, and waits for them to be idle. Before the fix, about one node in 15 stayed over the limit.

**Cost.** A node that has been idle faults its buffers in again, and gets huge pages after a busy second.
