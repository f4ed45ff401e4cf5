"""Conway's Life on a torus, updated in place. Each rank takes a band of rows.

fdsm run -n 4 -- python3 life.py 100
"""

import sys

import numpy as np

import fdsm

ROWS, COLUMNS = 128, 512


def main(steps: int) -> None:
    with fdsm.attach() as block:
        cells = block.array("cells", (ROWS, COLUMNS), np.uint8)
        first, end = ROWS * block.rank // block.ranks, ROWS * (block.rank + 1) // block.ranks

        step = block.restore()
        if block.rank == 0:
            print("starting at step", step, flush=True)
            block.before_checkpoint(lambda: print("saving step", step))
            if step == 0:
                cells[:] = np.random.default_rng(1).integers(2, size=cells.shape)
        block.barrier()
        while step < steps:
            band = cells.take(range(first - 1, end + 1), axis=0, mode="wrap")
            block.barrier()  # Everyone has read the old rows.
            column = band[:-2] + band[1:-1] + band[2:]
            square = column + np.roll(column, 1, axis=1) + np.roll(column, -1, axis=1)
            cells[first:end] = (square == 3) | ((square == 4) & (band[1:-1] == 1))
            step += 1
            block.barrier()  # And written the new ones.
            block.step(step)
        if block.rank == 0:
            print(cells.sum(), "cells live")


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 100)
