# A requeued `--fresh` acted a second time

- **Found by:** An independent tester of the operator's tools.
- **How it showed:** With nothing said, the first line of a requeued script began at step 0, and erased:
  - its own result, once a later line had built on it with `--resume`;
  - a later submission's work in a folder that had been removed and made anew, or a run that was carried on by hand;
  - an older experiment's folder on other hosts, while its own work lay on the first ones.
- **Cause:** The option counted as spent only if the last job was its own, or the cluster was the same.
- **Fix:** The line that made a batch job's only erasure erases no checkpoint again. Another's work is refused if an earlier start ran in that folder, or left work elsewhere. A run by hand that carries on from a job no longer counts as its batch job's.
- **Test:** `archive.going_on.notes`, whose three new cases failed before.
- **Cost:** A sweep of two-stage runs in one folder is refused if it is requeued just after its first, as one of plain runs is.
