# Memory checkpoints of one step reset the count of restarts

**Found by** a tester of checkpoints.

**How it showed.** A job that was killed in the same step each time restored it up to 150 times, whatever `--max-restarts` said.

**Cause.** Any memory checkpoint counted as progress. Only synced ones compared the step and the bytes.

**Fix.** `Progress` judges both kinds. A checkpoint is new once the step differs from the restored one, or the bytes differ from the restore's or the last checkpoint's. In memory the pieces' checksums tell that. Where nothing can be compared, as just after a restore from memory, the bytes count as the same.

**Test.** `MemoryCheckpoints.OnlyANewStepOrNewBytesAreProgress`.

**Cost.** A job that never changes its step's number may need two checkpoints in an attempt to show progress.
