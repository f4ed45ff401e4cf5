# An upgrade of the package ended a running job at its next restart

- **Found by:** A tester of upgrades.
- **How it showed:** A rank was killed after new files had been installed. The restarted ranks loaded the new library, which said that the node "speaks version 6, and this library version 6", and the job ended.
- **Cause:** Ranks and nodes were started by their files' names. The greeting between library and node had also grown without a new number.
- **Fix:** A launcher holds its command, its library and its Python package from its start. Once they have been replaced, nodes run the old command, and ranks get a copy of the rest from the cluster's folder. A library that meets another form under its own number says that the node is of an earlier release, and the build fails if the form changes again without its number.
- **Not mended:** Under `fdsm join`, each launch starts a new `fdsm` on every host, which nothing has held. A program with `DT_RPATH` ignores the copy.
- **Test:** `launch.upgrades`, in which the new files are nonsense, and `folders`.
- **Cost:** One descriptor and about 150 KB in each launcher. After an upgrade, a copy of the library for each host and attempt.
