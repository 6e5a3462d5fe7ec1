# W2301: An experiment could leave a tile of another shape where a server would load it

State: mended. It was in no release.

## How it showed

By reading. `experiments/large_models/kernels.py` tries products in other shapes, by replacing the function that chooses one.

## Cause

A product's tile was kept on disk under its type and its processor alone. So the experiment timed one tile five times, and on a cold cache it left its first shape for every later process.
Two experiments also called `compile_tile` with no key, and so failed.

## Fix

The key has the shape, as that of an 8-bit tile did. The two experiments keep no tile.

## Test

`tests/model/test_kept_tiles.py`. Once, each of the 154 tiles that the quick model tests ask for was also built afresh, for three processors. Wherever one had been kept, the bytes were the same.
