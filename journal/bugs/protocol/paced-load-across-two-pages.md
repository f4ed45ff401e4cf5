# An outsider's load across two busy pages never ended

**Found by** reading the pause between a monitor's loads beside the hold for an instruction that needs two pages. Fixed.

**How it shows.** Two ranks of a job that lends keep storing to neighbouring pages, and a monitor loads a word that lies across both, as `memcpy` does. With syncs of 4 ms, the load
had not returned after 8 s. On a fast disk it took up to 0.7 s.

**Cause.** The higher page's pause is sixteen saves, and the lower page is held for 20 ms. So it was gone again each time the higher came.

**Fix.** A page has no pause while the thread holds a lower one that it has just been given. In a simulated exchange that alone left the ranks 73% of their rounds:
the monitor came round its loop, and held the lower page through the next pause. So a pause also ends that hold, which leaves them 86%, against 39% before. A load now takes one pause.

**Test.** `Lending.MonitorsLoadAcrossTwoBusyPages*`.
