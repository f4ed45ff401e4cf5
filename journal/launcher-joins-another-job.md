# A launcher joined another experiment's job

- **Found by:** An independent tester of the launcher.
- **How it showed:** Hosts ran one command in several working folders in turn. A host whose launcher was killed went on to the
  next, took a rank of the last, and gave it its own input: status 0, wrong bits. In the same way `--no-lending` was ignored after
  an interrupted try, and a host with an outdated list never started a rank, though the job finished.
- **Cause:** Launchers compared only the command, rank count and executable.
- **Fix:** The record has a digest of the run's terms: working folder, own libraries and modules, Slurm step or MPI namespace, and
  `--no-lending`. A gathering run with other terms or hosts is closed if its launchers are gone, and refused otherwise. A host
  whose list is shorter than the run's is refused. So is one with `--fresh` or `--resume` whose input files differ from the job's, or whose
  environment differs from that of the host's last launcher in the same session. Environments of different logins always differ, and are not compared.
  Refusing every such launcher was set aside: 0.2.0 lets a host rejoin with `--fresh`.
- **Test:** `launch.company`. A script that replaces a shared input while the job runs gives a launcher that nothing tells from one that rejoins (see
  [changed-input-resumes.md](changed-input-resumes.md)): that is the known issue `next-run-taken-for-rejoin`.
- **Cost:** Every host needs the same working folder.
