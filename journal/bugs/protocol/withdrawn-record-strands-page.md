# A withdrawn record left a page's only copy on a host without a seat

**Found by** a reader of [the withdrawal](replacement-waits-for-hung-disks.md), and then shown in the simulator. No release had it.

**How it showed.** A writer died with a save on C and D only, as N was to replace E. The reset chose that save, and made the third copy on N. C's and D's disks hung, the record was withdrawn,
and the old set opened. Then C and D were lost, and so was N, which was no keeper. The page could never be read again.

**Cause.** The record had A, B and then E drop the acknowledged version, for one that only two of the old set had.

**Fix.** While the record can be withdrawn, the newcomer's copy of an unconfirmed version is not one of the three. A confirmed one has reached three of the old set already.

**Test.** `KnownWaits.AWithdrawnRecord*`, and the planted bug `withdrawn-record-rests-on-newcomer`.

**Cost.** Those few copies go to a keeper that stays.
