# Files of another user were trusted

- **Found by:** An independent tester of guards and limits.
- **How it showed:** A link that another user made in `/dev/shm` fenced a program that had stored nothing. Root's cluster served with another user's key, given by `--key` in a public folder.
  Under `umask 0`, ranks' pid files and new parents of the folder were writable by all, and so could `cluster.toml` be.
- **Cause:** Names and modes were checked, and owners only for folders.
- **Fix:** A stake's link counts only if the process's user or root owns it. A key's owner is checked on the open file; root may still look at another user's cluster with that cluster's key.
  Notes in a shared folder count only if they are this user's. New files get modes of their own, and a description that others can reach and change is refused.
  A private folder in `/dev/shm` was set aside, since another user can take its name just as well.
- **Test:** `folders.strangers`.
- **Cost:** Whoever takes a link's name first leaves that process with only its other stake, the limit on file locks. New parents of a folder are not writable by the group.
