# A viewer's open tile showed other cells after a job had cut the array anew

**Found by** an independent test of the clients.

**How it showed.** Its refresh succeeded, most cells were wrong, and a synced store missed its cell.

**Cause.** Nothing knew of tiles that were open outside a job.

**Fix.** Each has a seat in a control page and holds the seat's lock. A rearrangement is refused while another holds one. A viewer's refresh checks the heading, for restores and loads.

**Test.** `Viewers` in tests/arrays/test_recuts.py.

**Cost.** Such a viewer keeps a job from cutting the array otherwise.
