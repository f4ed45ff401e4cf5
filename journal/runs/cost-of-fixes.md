# What the fixes since 0.3.0 cost the ocean

0ceac85 against 5fe4947, in turns, on 16 cores of an otherwise idle AMD EPYC virtual machine. Steps an hour, with every run. All digests agreed.

```sh
fdsm run -n 16 --size "$(fdsm-ocean --tiles 16 --fields 10 --print-size 16)" -- fdsm-ocean --tiles 16 --fields 10 OPTIONS
```

| options | 0ceac85 | 5fe4947 | ratio of medians |
| --- | --- | --- | --- |
| `--steps 200 --checkpoint-every auto` | 74,288; 67,189; 74,716 | 69,371; 72,003; 68,788 | 0.93 |
| `--steps 40 --checkpoint-every 1` | 16,107; 13,747; 13,575 | 14,221; 14,336; 13,537 | 1.03 |

Both new medians lie within the old range. Runs of ten seconds neither show nor rule out a cost of a few percent.

0ceac85 against cc59b15, likewise, on 32 cores:

| workload | 0ceac85 | cc59b15 | ratio of medians |
| --- | --- | --- | --- |
| `--checkpoint-every auto`, steps an hour | 50,309; 50,077; 53,967; 61,847 | 49,244; 51,520; 55,753; 51,431 | 0.99 |
| `--checkpoint-every 1`, steps an hour | 14,908; 13,307; 14,691; 14,224 | 13,716; 13,647; 14,107; 13,467 | 0.95 |
| Four ranks with eight protected variables of 512 KB, of which one changes in each step: ms a checkpoint | 7.84; 7.65; 7.31; 7.57 | 9.36; 8.10; 7.32; 7.63 | 1.03 |

0ceac85 against 6845e1a, likewise:

| options | 0ceac85 | 6845e1a | ratio of medians |
| --- | --- | --- | --- |
| `--checkpoint-every auto` | 40,862; 59,872; 51,044 | 52,884; 52,920; 58,839 | 1.04 |
| `--checkpoint-every 1` | 11,755; 11,913; 13,369 | 15,315; 13,544; 13,445 | 1.14 |

The release's first run lost 20 processor seconds to its host, so this shows no gain either.

0ceac85 against de54c42, which has the last change of protocol, likewise, in runs of twice the length:

| options | 0ceac85 | de54c42 | ratio of medians |
| --- | --- | --- | --- |
| `--steps 400 --checkpoint-every auto` | 49,699; 54,966; 54,184; 55,754 | 67,358; 53,014; 52,761; 61,479 | 1.05 |
| `--steps 80 --checkpoint-every 1` | 15,738; 14,867; 14,029; 14,609 | 14,814; 13,553; 14,716; 15,171 | 1.00 |

The ranges overlap, so the manual's figures for the ocean stand.

Not measured: each fix by itself, restarts, tiled arrays, checkpoints with kept files, archives, and a cold start of many hosts.
