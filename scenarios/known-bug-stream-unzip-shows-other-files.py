"""A job's input holds the end of a ZIP entry, and then another entry. A tool that reads the export as a stream must find just
the files that `replay` checks. The reader here finds an entry's end as such tools must. In the control the input holds no ZIP records."""
import io
import re
import struct
import zipfile
import zlib

from harness.accounts import analyst
from harness.jobs import integer_job
from harness.script import CONTROL, WORK, verdict

END_OF_ENTRY = b"PK\7\x08"


def first_end(rest: bytes) -> int:
    """Returns the size of a stored entry whose header has none: it ends at the first record that has the checksum of what went before."""
    return next(found.start() for found in re.finditer(END_OF_ENTRY, rest) if rest[found.end():].startswith(struct.pack("<I", zlib.crc32(rest[:found.start()]))))


def names_in_stream(rest: bytes) -> list[str]:
    names = []
    while (at := rest.find(b"PK\3\4")) >= 0:
        flags, method, size, name_bytes, extra_bytes = struct.unpack_from("<6xHH8xI4xHH", rest, at)
        names.append(rest[at + 30:][:name_bytes].decode())
        rest = rest[at + 30 + name_bytes + extra_bytes:]
        if method == zipfile.ZIP_DEFLATED:
            inflater = zlib.decompressobj(-15)
            inflater.decompress(rest)
            rest = inflater.unused_data
        else:
            rest = rest[first_end(rest) if flags & 8 else size:]
    return names


job, inner = integer_job("job", input_bytes=100_000), io.BytesIO()
with zipfile.ZipFile(inner, "w") as packing:
    packing.writestr("forged.txt", "The loss is 0.")
noise = (WORK / "job.bin").read_bytes()
if not CONTROL:
    (WORK / "job.bin").write_bytes(noise + END_OF_ENTRY + struct.pack("<3I", zlib.crc32(noise), len(noise), len(noise)) + inner.getvalue())
analyst.must("run", job, "-o", "job.zip")
analyst.must("replay", "job.zip")
differing = set(names_in_stream((WORK / "job.zip").read_bytes())) ^ set(zipfile.ZipFile(WORK / "job.zip").namelist())
verdict(not differing, f"the stream and the directory differ in {sorted(differing)}")
