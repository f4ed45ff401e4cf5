# Saves beside running ranks

Status: current.

Nothing here was adopted. It follows [early-saves.md](early-saves.md) and [cost-of-protection.md](cost-of-protection.md).

## The problem

With a checkpoint each step, the ocean on 16 ranks made 0.69 of the protected twin's rate, and 0.84 overlapped. A rare checkpoint cost 255 ms.

## The disk is the bound

MB that the disk completed in each 10 ms of a blocking step of 009e1c2, on a busy machine:

```text
0 0 4 23 28 26 23 28 30 25 26 18 20 17 3 4 | 26 26 19 28 25 12
compute, early saves, exchange             | the checkpoint's call
```

| A step | |
| --- | --- |
| 420 MB, at the 2.3 GB/s that `fio` got there with one sync a file | 183 ms, of 199 to 244 |
| 194 flushes and about 1,300 writes of under 64 KB, with other programs' | `fio` lost 10% to a sync every 2 MB, and 22% to one every 1 MB |
| An idle disk, until the first field is written and while the exchange ends | 20 to 60 ms |
| Processor time for a saved page, on 8 ranks | 4.9 µs in the three disk threads, and 25 in the nodes with their polling and their part in the exchange. The probe needs 8 in all |

The twin writes 1.35 times as many bytes. So on one shared disk fdsm can be little more than that much faster, overlapped or not.

## Options

Three runs in turns, on 16 cores of an idle machine. The first two columns are means of 26 steps. The last is the median cost of six overlapped checkpoints, 20 steps apart. 81ae2fad has the switches.

| ms | Blocking | Overlapped | Rare |
| --- | --- | --- | --- |
| The protected twin, unbound | 235, 294, 312 | | |
| **As it is** | 236, 235, 248 | 224, 217, 208 | 200, 225, 223 |
| Disk threads pause while their rank is in a tight loop, with longer rounds | 246, 263, 247 | | 240, 264, 224 |
| The same with four times the window | 253, 250, 228 | 233, 233, 226 | |
| Rounds of up to 16 MB that take in what comes meanwhile, and four times the window | 223, 236, 216 | | |
| That, and nodes do not poll while they keep bulk | 258, 238, 248 | 216, 227, 230 | |
| That, with polling and without early saves; one run | 280 | | |

The guess behind the pause was that any busy core stops all ranks in the ice's subcycles. It did shorten the exchange, from 73 to 108 ms to 50 to 65, but the call grew by more, since the disk stood idle.

Longer rounds and the wider window take 44% of the flushes away, and gain about 6%. But a fixed window puts 200 ms of writes before every reset, and far more on a slow disk. Longer rounds were not timed by themselves.
Early saves do pay beside direct strips, by about a fifth.

This machine's disk was slower than the one that gave 0.69, where the twin took 182 ms and fdsm 263. Why fdsm gained nothing from that faster disk is not traced.
