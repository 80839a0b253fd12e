# Fields in chunks

## The problem

A field was exported as contiguous doubles: 3.2 TB at 100 billion points, where a plane across x takes a read for each line.

## The options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Fetch tiles in the shape of chunks, and write them past the library | It could be the default, but a tile of 32 lines reads short runs from each shard, and compressed chunks have no place until they are made |
| Let the library write each tile into chunks | A killed export would leave a broken index, and the bytes would depend on the order of the tiles |
| Fill the plain file as before, and then copy it into chunks | Chosen. Parts and resumed exports need no change |

The copy costs room for one plain field and a second pass, and a plane across y or z then reads 32 times its bytes. So chunks are asked for, with `--chunked` or `--compress`.

## Measured

A field of 320 x 128 x 192 cells, four steps after its start, on a very busy machine. Each figure is processor time, from one run. The export
includes a box and the statistics. h5py read one plane of u from the page cache.

| Options | `final.h5` | Export | A plane across y | z | x |
| --- | --- | --- | --- | --- | --- |
| None | 252 MB | 1.9 s | 1.0 ms | 1.9 | 11.0 |
| `--precision single` | 126 | 2.0 | 0.5 | 1.7 | 6.5 |
| `--chunked` | 252 | 2.4 | 4.9 | 2.0 | 1.7 |
| `--precision single --compress` | 87 | 6.1 | 25.1 | 19.2 | 10.7 |
