# A timetable kept entries for ever

**Found by** a reviewer.

**How it showed.** In unit tests only. It grew by a list at each beat, and a run that had retired twice resumed from the first time.

**Cause.** A page that is used after its visit's forecast joined a list that only a further forecast removed. A retirement whose pages were forgotten was never resumed.

**Fix.** Each beat removes the last visit's list, and a retirement replaces an earlier one of its run.

Two more leads of that review are no bugs. A beat's name can carry into its barrier's number, but names only time guesses, and every copy is still invalidated. One tenant's `Postponed` restarts the keeper's wait for a hung one too, but the reset needs the first tenant anyway, and the hung one is given up one limit after its last word.

**Test.** `Timetables.*`.

**Cost.** One lookup a beat.
