# The further of two checkpoints was taken for the other's descendant

- **Found by:** An independent tester of archives.
- **How it showed:** `--continue` erased another job's checkpoint. A paused job, a copied folder, a job whose archive was mounted late, and one whose bad copies had been removed each pruned another job's result. A return to hosts that were further undid a load, or lost lines of a kept log.
- **Cause:** Only a lineage and a step count were compared, and the writer compared them only when it took the claim. A claim was known by its number alone.
- **Fix:** Each run draws an id. The record lists the last 64 runs that took checkpoints, each with the point that it went on from. `choose_start`, each publication and each removal go by that. Runs that only continue a job share a job id, so a folder a little past its last copy still gives way to the same job's later copy. If that folder is further than the copy, the start is refused. Taking the folder loses what the later run has cut from kept files, and taking the copy erases a saved step. A history without bound, in the manifest, was considered and left out: past 64 runs the job id decides, and a doubt ends in a refusal.
- **Test:** `archive.going_on.forks` and `archive.going_on.neighbours`.
- **Cost:** The job record is `fdsmjob5`. A further folder of a job that has forked needs the user's choice. A fork is refused only after the copy has been read, since a damaged one bars nothing.
- **Model:** `GoingOn.*` in `job.record` runs 1,500 seeded histories against a model that knows every step, and finds seven planted bugs. It found nothing in the fix. It leaves out the notes and the hosts' agreement, where a run under Slurm did find a hang.
