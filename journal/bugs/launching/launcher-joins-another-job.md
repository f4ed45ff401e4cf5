# A launcher joined another experiment's job

- **Found by:** An independent test of the launcher.
- **How it showed:** Hosts ran one command in several working folders in turn. A host whose launcher was killed went on to the
  next, took a rank of the last, and gave it its own input: status 0, wrong bits. In the same way `--no-lending` was ignored after
  an interrupted try, and a host with an outdated list never started a rank, though the job finished.
- **Cause:** Launchers compared only the command, rank count and executable.
- **Fix:** The record has a digest of the run's terms: working folder, own libraries and modules, Slurm step or MPI namespace, and
  `--no-lending`. A gathering run with other terms or hosts is closed if its launchers are gone, and refused otherwise. A host
  whose list is shorter than the run's is refused. So is one with `--fresh` or `--resume` whose input files differ from the job's, or whose
  environment differs from that of the host's last launcher in the same session. Environments of different logins always differ, and are not compared.
  A shared input that the script replaces while the job runs leaves the list of inputs, like a file that the job writes. The list says that
  this has happened, and a launcher from the same session is then refused too.
  Refusing every such launcher was set aside: 0.2.0 lets a host rejoin with `--fresh`.
- **Test:** `launch.company`.
- **Cost:** Every host needs the same working folder. If a job writes a file that it has read, a host that rejoins from the same shell must leave out `--fresh`.
