# An ordinary folder

Existing models write beside their inputs, make folders, rename files and use `..`. Each needed a hand-written driver, and one that called `chdir("/out")` sealed a wrong flood.
The commit is f78381a3. The earlier calls stay as they were, for every contract without `workdir`.

## Where a kernel starts

WASI has no current folder. Each language's library picks the preopened folder whose name is the longest prefix of a path.

- C starts in `/`, and sends `x` and `/x` alike. So the working folder has to be the root, and cannot be something like `/work`.
- Go starts in `$PWD`, but compares prefixes without regard to slashes. From `/`, it takes `output.txt` for `put.txt` in `/out`. So the root has a second name, `/.workdir`, in which Go starts.
  A plain name such as `/work` would have captured C's relative path `work/x`.

## The empty name

C's library turns `""` into `"."` before the sandbox sees it, so the two cannot be told apart. Models try an empty name to see whether they were given a file,
and rarely open `.` except to list it. So `.` opens on the root's own descriptor only if it is asked for as a folder. After a `chdir` to another folder, the library sends that folder's name, and the sandbox can do nothing.

## Inputs are copies

Read-only inputs would be simpler, but models open their inputs with `r+`, and write results into their input folders. A copy shares its bytes and entries until the shard changes them,
so a large input costs nothing more.

## Listing while removing

A cookie that is an index skips entries when a program removes files as it lists them. A snapshot for each descriptor could take gigabytes. A descriptor remembers only the last name that it gave, and goes on after that.

## Checks

- A seeded test makes 12,000 random calls here and on Linux, and compares each errno and the files that are left. They differ only in which of two faults a call names.
- A kernel of random calls gave the same answers in Go and on Node over 1,500 shards, or three million calls. Before that it had found one bug: Go added a copy's offset twice to a kept file's inode.
- Of the 60 programs for preview 1, in C and Rust, of the WASI test suite, 46 pass. Two more failed at first, over errnos and rights of folders, which we changed.
  Of the other 14, seven need links, two sockets, two timestamps or the flag for syncing, and one the dropping of rights. One expects an absolute path to be refused, and one opens `.` as described above.

## Cost

Two million shards that do next to nothing took 21.5 and 22.5 s of processor time with a working folder, and 16.1 and 16.0 s without. So it costs a shard about 3 µs. Release 0.5.0 took 16.1 and 16.7 s.
