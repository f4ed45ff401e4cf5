# Callers without the key used up the memory and descriptors of a node

**Found by** an independent test of load and the network.

**How it showed.** Half-finished handshakes raised a node from 4 MB to 165 MB. Under `ulimit -n 1024` they took every descriptor, and programs could not attach.

**Cause.** Each caller got a TLS session for its greeting alone, and 2,048 were let in whatever the limit.

**Fix.** A session is made only when the whole hello has come, and is kept only if that shows the key. Unfinished handshakes get a quarter of the descriptors. Whoever replays a recorded hello still holds a session for ten seconds.

**Test.** `Transports.StrangersWhoStopInTheirHandshakeHoldLittleMemory` and `StrangersGetOnlyAShareOfTheDescriptors`.

**Cost.** None.
