# The table of pages outgrew a node's memory limit

- **Found by:** An independent tester of limits.
- **How it showed:** With a block of 640 GB and `--memory 16M`, a load in every 16 MB took a node from 67 to 232 MB, for good.
- **Cause:** The table has a byte for each page of the block, and no part of it was ever given back. Its seal against programs' writes also forbade holes.
- **Fix:** Once the table has grown by a quarter and 2 MB, `paging/table_file` frees the parts that show no page. Programs get a descriptor that is open only for reading, in place of the seal.
  Pages that lie far apart still cost a part each while they are held. docs/sizing.md gives that, and what a large block costs an idle node.
- **Test:** `client_node_limits`.
- **Cost:** An `fstat` for each 1,024 changes of access. Blocks under 8 GB are never swept. A node needs /proc to start.
