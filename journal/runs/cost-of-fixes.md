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

Not measured: each fix by itself, restarts, tiled arrays, checkpoints with protected variables or kept files, archives, and a cold start of many hosts.
