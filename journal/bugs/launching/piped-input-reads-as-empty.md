# A pipe or a here-document on standard input read as empty

- **Found by:** The developers, by reading, and an independent tester of the operator's tools.
- **How it showed:** Under `fdsm batch 5 ./model <<END`, rank 0 read nothing, with no message. Under `join --launcher` it read its input in the first launch, and nothing after a loss. A model with defaults then gives another result, with status 0.
- **Cause:** Both commands knew only files. Since version 5.1, bash makes a short here-document a pipe. `fdsm batch` also gave a file from its first byte, whatever the script had read.
- **Fix:** `fdsm batch` waits for a pipe's end, and goes on with a copy, which is compared between submissions like any file. The bytes stay in the pipe, for a `while read` loop around the command.
  `join --launcher` uses the rule of `fdsm run`: a file or a finished pipe comes again, and the job is not started again on a stream that has been read.
- **Weighed:** Relaying an unfinished pipe to every host. The submission's note then cannot tell two inputs apart.
  Waiting outside a batch script would hang on the idle pipe of a remote login, so there a pipe that is silent for 3 s is no input, and the command says so.
- **Test:** `launch.submissions` and `launch.relaunch`. All seven cases failed before.
- **Cost:** A pipe of over 1 MB is refused by `fdsm batch`. `join --launcher` cannot tell mpirun's reading from the program's, so a long pipe bars a relaunch even if the program ignores it.

An independent tester of that fix found three more, each of which has a case in `launch.submissions`:

| how it showed | fix |
| --- | --- |
| A loop's list of over 64 KB was read to its end, so the loop ended early, with status 0 | The pipe is widened, and one that is still full is refused |
| Two offsets of one file passed for one input | The offset is part of the digest |
| An input of over 64 KB ended the job at its first restart, since srun makes it a pipe | Each launcher keeps it in a file in memory |
