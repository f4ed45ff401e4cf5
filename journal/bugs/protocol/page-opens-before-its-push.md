# A page that was saved for a push was opened before it

Status: fixed. It was the known issue `habit-misses-its-pushes`.

**Found by** the shakes of `Habits.ACheckpointBetween*`: in about one simulated job of 2,000, a rank's loads went on waiting for its neighbour's saves.
The search for such a seed took 28 s, far more with sanitizers, and a time of its own after each change to the engine. So it could fail CI by chance.

**Cause.** In a job that does not lend, a page is saved before it is pushed. If its writer reached the next barrier meanwhile, the script guessed the next store, and the end of the save opened the page.
The push was then empty. After two such misses the reader asked for the page by itself, which kept the writer ahead.

**Fix.** The end of that save calls off a mere guess to write, as the push itself does.

**Test.** `Habits.APageThatWasSavedFor*` has two seeds that missed. Making ranks or the network slower, and losing saves, staged no miss in 1,200 runs.
`Habits.ACheckpointBetween*` learns with jitter again, and allows no miss in 20 seeds.

**Cost.** None that a story counts.
