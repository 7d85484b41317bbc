# Encoding a subtree's value

## The problem

A vote is the hash of a block's value, so a value needs exactly one encoding. It comes from an untrusted agent, so a gateway
must refuse any that no honest run could make. The leader then decodes and folds about 20,000 a second, each with 682 sums.
A sum of 2³⁰ i64s needs 94 bits, though a real loss needs about 30.

## Options

`go test ./reduce -bench FloodValue` times one value of 682 sums of 2 to 5 bytes, and a `top` row. It cycles through 512
values, so that the processor cannot learn their lengths. The first figure is from a quiet minute. The range is from three
runs at a load of over 100 on 32 cores.

| Encoding | Bytes | To read | To hash |
|---|---|---|---|
| 16 bytes for each sum | 10,912 | a copy; not timed | 7.3 µs (9.8 to 11.7) |
| varints, by `encoding/binary` | 2,393 | 8.2 µs (16 to 24), with no checks and only 64 bits | 2.7 µs (2.5 to 3.1) |
| **varints, 8 bytes at a time** | 2,393 | **4.4 µs** (6.5 to 13), with every check | 2.7 µs |

Every value crosses the network and goes to a majority of disks, so the size decides: varints are 4.6 times smaller. Their cost
is a mispredicted branch for each number. Loading 8 bytes, finding the last by a count of zeros and closing the gaps with
three shifts has no such branch. Longer or malformed numbers take the plain loop.

The same trick for writing gained less than we expected. Encoding took 10.4 µs before it, in the quiet minute, and 7.0 to 7.8 µs after,
on a busier machine. We did not time the two side by side.

We did not try a general compressor: two releases of one need not write the same bytes.

## Memory

| Path | Time | Allocations |
|---|---|---|
| `Decode` alone | 11.5 µs (22 to 30) | 5, of 12 KB |
| `Folder.AddEncoded`: decode and fold | 4.9 µs (11 to 13) | 0 |

A fresh 12 KB for each value cost more than reading it. So a folder decodes into memory that it recycles, and 20,000 values a second
take a tenth to a quarter of one core. `Check` is the same decoder with pooled memory, rather than a second parser that could disagree with it.

`Folder.Add` copies its argument. Folding into the caller's value would save the copy, but a value that silently changes after it was
hashed is the kind of fault that seals a wrong result.
