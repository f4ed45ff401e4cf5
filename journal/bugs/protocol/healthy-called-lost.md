# A cluster that had lost nothing was called lost

**Found by** an independent test of the operator's tools.

**How it showed.** Five neighbours were forgotten one by one, with the cluster healthy after each. After a restart `status` said "lost for good", `dump --salvage`
wrote 0xff over good data, and `run` refused the job.

**Cause.** The survey counted forgotten keepers in the view that it happened to know, which after a restart is the founders'.

**Fix.** A shard is lost only when all but two working hosts have said that they know of no later keepers (`Finder::canvass`). Of five later keepers, three
would. Until then the silent hosts are named as missing.

**Test.** `Finding.ANodeThatHasRestartedDoesNotCallAShardLostForItsFirstKeepers`.

**Cost.** With three more hosts down, those must be forgotten too before a salvage. Three new messages, so wire version 5.
