# `fdsm cluster up` failed on a full block that was starting well

**Found by** restarting a full 64G block. A test had seen it with a log full of erased versions.

**How it showed.** The command ended with "the node at ... does not answer", and the cluster served a little later.

**Cause.** Launchers take a node for started once its socket accepts. It was opened before the keeper had shelved its versions, which for
millions takes longer than an attach waits. The first turn then had the kernel copy the whole heap, of gigabytes, into huge pages.

**Fix.** The socket opens once the engine is built, and a turn has at most 64 MiB copied.

**Test.** `Command.NoProgramCanConnectBeforeThereIsAnEngineToServeIt`. The copying has none, since only its time shows.

**Cost.** After such a start the index is in small pages until the kernel has merged them.
