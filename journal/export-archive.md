# The export's format

## The problem

A regulator opens one file, years later, perhaps without Tidepool. Common tools must open it, a stranger must be able to write a
reader, and a reader must be safe against a file made to hurt it.

## The container

| Option | For | Against |
|---|---|---|
| tar.gz or tar.zst | small | No part can be read without all before it, and a bomb shows only while unpacking. |
| ZIP with Deflate | a flood export shrinks from 9.7 MB to 3.4 MB, for 0.5 s of a core | An honest input of zeros shrinks 1,028 times, so no ratio tells it from a bomb. |
| **ZIP, uncompressed** | every desktop opens it; sizes are known before anything is read | 2.9 times larger |

A file is exported once and kept for ever, so we chose the plain rule over the smaller file. The reader still accepts Deflate, since
people unpack and repack archives, up to 20 times the file's size plus 16 MiB. Muncie's text grids shrink 3.3 times.
A bomb of 2 GiB is refused in 0.01 s and 25 MB. Checking a 270 MB export took 0.6 s and 49 MB, before the checksum below added a second pass.

Kept subtrees are one part, not 4,096. As separate entries their ZIP headers would outweigh a small job's values many times.

## What is signed

The seal is ten lines of text, not JSON, since JSON readers disagree about repeated keys and escapes. OpenSSL can verify it as it is.
It holds only hashes that the leader has at sealing, so any gateway can stream the archive later.

`outputs.json` is what people will read, so a pool must not be able to put other numbers there. Signing its hash would bind the bytes
but not their meaning. Instead the spec fixes its every byte as a function of the root, which costs a rule for printing floats.

## A wrong guess

We first thought that only the parts mattered, and tested that no flipped bit changed what was read. That held, but a flipped bit in a ZIP date,
or bytes after the end, still gave "all sound", which is not what anyone expects of a check. Demanding the writer's exact bytes would tie the format to
Go's ZIP library. So the archive's comment is the hash of all before it. Tools that repack drop the comment, and the seal still covers the parts.

## Resuming and merging

Opening a file shows that its subtrees fold to its result. A replay then only has to compare subtree hashes, so its state is a list of
them: 80 bytes a subtree, rather than up to 64 MiB of values. The same list resumes a replay and merges its parts.

Anyone can write such a list from the export, but the same is true of the values. What matters is that a replay never picks one up by
accident. So the default record is in the user's cache, not beside the export, where it could have arrived with it.
