# A bystander's read makes a file the job's input

Status: replaced by [continue-only-when-asked.md](../../continue-only-when-asked.md): inputs are no longer watched, compared or relayed.

- **Found by** the audit.
- **Showed as** "an input has changed", for another program's log in the working folder, which someone had read before the
  job's first checkpoint. Nothing is lost, and `--resume` goes on. 0.2.0 resumed, since it compared no such files.
- **Cause.** Inputs are found with inotify, which does not tell who reads.
- **Fix.** None was tried. fanotify names the reader only to a privileged listener, and passing over files that have grown
  would resume on a changed input. Refusing only when a rank opens the changed file would let a job resume whose initial
  conditions have changed, since it reads those only at step 0.
- **Test.** `known_issue("bystander-read-blocks-resume")`.
