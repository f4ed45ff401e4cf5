# Checkpoints in memory

Status: current.

## The problem

With a node killed every minute, the ocean lost a fifth of its time. A saved page costs 20 µs in some twenty places, against a roofline of 4, so synced checkpoints can come only every 7 s or so.
