"""Cut a folder or a large file into chunks, exactly as the tidepool commands do.

A pool takes any cut, but another one would give another contract, and so other hashes than `tidepool run`.
docs/spec.md defines an index.
"""

import hashlib
import os
from collections.abc import Iterable, Iterator
from pathlib import Path

MAX_WHOLE_BYTES, MAX_CHUNK_BYTES, MAX_SPAN_BYTES, OWN_CHUNKS_BYTES = 4 << 20, 1 << 20, 256 << 20, 32 << 10
LARGE_FILE_BITS, SMALL_FILE_BITS, WINDOW_BYTES = 17, 14, 64
CLUTTER = {".DS_Store", "Thumbs.db", "desktop.ini"}
GEAR = [int.from_bytes(hashlib.sha256(bytes([byte])).digest()[:8]) for byte in range(256)]

# Each file's size and stamp.
Listing = dict[Path, tuple[int, str]]


def files_in(path: Path, root: Path) -> list[Path]:
    if not path.resolve().is_relative_to(root):
        raise OSError(f"{path} is a link that leads out of its folder: remove the link, or put a copy in its place")
    if path.is_file():
        return [path]
    names = sorted(set(os.listdir(path)) - CLUTTER, key=os.fsencode)
    return [file for name in names for file in files_in(path / name, root)]


def stamp(file: Path) -> str:
    """Return a file's time and its hash, since a writer may keep the time."""
    with file.open("rb") as stream:
        return f"{hashlib.file_digest(stream, 'sha256').hexdigest()} {file.stat().st_mtime_ns}"


def listing(path: Path) -> Listing:
    return {file: (file.stat().st_size, stamp(file)) for file in files_in(path, path.resolve())}


def changed(path: Path) -> OSError:
    return OSError(f"{path} changed while it was being read: try again once nothing is writing to it")


def read(files: Listing, sizes: Iterable[int]) -> Iterator[bytes]:
    """Yield pieces of those sizes from the files, joined end to end."""
    blocks, left = blocks_of(files), bytearray()
    for size in sizes:
        while len(left) < size:
            left += next(blocks)
        yield bytes(left[:size])
        del left[:size]


def blocks_of(files: Listing) -> Iterator[bytes]:
    """Take from each file its listed size, so that a change in one cannot shift the others."""
    for file, (left, _) in files.items():
        with file.open("rb") as stream:
            while left:
                block = stream.read(min(left, MAX_CHUNK_BYTES))
                if not block:
                    raise changed(file)
                left -= len(block)
                yield block


def spans(file_sizes: list[int]) -> list[tuple[int, int]]:
    """Return the size and the bits of each run of bytes that is cut by itself. Small neighbours share one."""
    found: list[tuple[int, int]] = []
    for size in file_sizes:
        if size >= OWN_CHUNKS_BYTES:
            found += [(min(MAX_SPAN_BYTES, size - at), LARGE_FILE_BITS) for at in range(0, size, MAX_SPAN_BYTES)]
        elif found and found[-1][1] == SMALL_FILE_BITS and found[-1][0] + size <= MAX_SPAN_BYTES:
            found[-1] = found[-1][0] + size, SMALL_FILE_BITS
        else:
            found.append((size, SMALL_FILE_BITS))
    return found


def cut(span: bytes, bits: int) -> Iterator[bytes]:
    """A chunk has at least 2**bits bytes, and ends where the 64 before have a rare hash."""
    start, rare = 0, 1 << 64 - bits
    while start < len(span):
        earliest, end, rolling = start + (1 << bits), min(start + MAX_CHUNK_BYTES, len(span)), 0
        for at in range(earliest - WINDOW_BYTES, end):
            if rolling < rare and at >= earliest:
                end = at
                break
            rolling = (2 * rolling + GEAR[span[at]]) & 0xFFFF_FFFF_FFFF_FFFF
        yield span[start:end]
        start = end


def index(path: Path, files: Listing) -> tuple[bytes, list[int]]:
    """Return the index of a folder or a file, and the sizes of its chunks."""
    listed = {file.relative_to(path).as_posix().encode(): size for file, (size, _) in files.items() if file != path}
    runs = spans([size for size, _ in files.values()])
    pieces = zip(read(files, (size for size, _ in runs)), (bits for _, bits in runs))
    chunks = [(hashlib.sha256(chunk).digest(), len(chunk)) for span, bits in pieces for chunk in cut(span, bits)]
    parts = [b"tidepool/2/index/", len(listed).to_bytes(8)]
    parts += [len(name).to_bytes(8) + name + size.to_bytes(8) for name, size in listed.items()]
    parts += [len(chunks).to_bytes(8), *(digest + size.to_bytes(8) for digest, size in chunks)]
    return b"".join(parts), [size for _, size in chunks]
