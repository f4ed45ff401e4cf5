# A job finished while its batch host was off

- **Found by:** The test `slurm.unheard_finish`, once, on a busy machine. Reading then gave two causes, and both repeat on a real Slurm. Which one that run met is not known.
- **How it showed:** The job's last output was lost, and its requeue was refused as finished.
- **Causes:**
  1. A launcher took a failed question to Slurm for "this job cannot be requeued", and let it finish. The question fails if the controller is busy, and also if the requeue itself ends the command. A job that Slurm was already requeueing likewise passed for one whose batch host is well.
  2. A launcher that had once found the batch host well never looked again. So nothing held the finish if that host was lost while only its own rank still ran, as when rank 0 writes the result.
- **Fix:** Beside a silent batch host, only Slurm's word that no requeue can come lets the job finish. A job that Slurm is ending does not finish. Each attempt looks anew.
- **Tests:** `slurm.unanswered_finish` and `slurm.second_finish`, which both failed before.
- **Cost:** If the batch host and the controller are both silent, a job that cannot be requeued waits for one of them, for 30 minutes at most.
