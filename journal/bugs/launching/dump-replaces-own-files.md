# A dump replaced the cluster's own files

- **Found by:** An independent tester of guards and limits.
- **How it showed:** `fdsm dump DIR/key` and `fdsm dump DIR/node-0/data/log` replaced those files of the running cluster, with status 0.
- **Cause:** The target was only checked to be a regular file.
- **Fix:** `cli/own_files` refuses the names that a cluster or an archive uses, as given and with links resolved, and any key file. Refusing the whole folder would be shorter, but users keep dumps there.
- **Test:** `folders.strangers`.
- **Cost:** None.
