# Giving back the disk of what is deleted

In `tidelab bench soak --keep 20` a store's live data was steady at 640 MB, but its folder held 1.8 GB after ten minutes, and grew.
Its tables were 63 MB and its blob files 1,880 MB, of which the tables still pointed to 1,514 MB. The range tombstones lay in L5, above the dead keys in L6.

Pebble 2.1.7 counts only tables' bytes in what a range tombstone would free (`estimateReclaimedSizeBeneath`). Our large values are in blob files,
so a deleted job seems to free next to nothing. On an idle pool its disk might never come back.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One of Pebble's options | None counts blob bytes. `FlushDelayDeleteRange` only flushes, and the rule on dense tombstones sees only those of single keys. |
| Compact the whole store now and then | It writes every table again, however little was deleted. |
| Remember deleted prefixes in memory | A restart forgets them. |
| Note each prefix in the store, in the batch that deletes it | Chosen. It needs no lock and survives a restart. |

Every 20 s, and for at most a tenth of the time, the store compacts the noted prefixes. That may flush the memory table, which is as safe as when it is full.
The store waits while a view is open, since that keeps the dead keys, and while the disk lacks room for a copy of a few tables.

A test showed a second cause. Pebble rewrites a partly dead blob file only once it is a minute old, and an idle Pebble never looks again. Closing a view makes it look.

## Figures

One shared machine at a load of about 150, one run each. The sizes are those of the three stores' folders.

| | Before | After |
|---|---|---|
| An idle store with 8 MiB, of which half is deleted, a minute later | 8.4 MB | under 4.6 MB |
| `soak --keep 20` | 1.8 GB after ten minutes | about 1 GB, level from the fifth minute on: see [closing-runs](closing-runs.md#an-hour) |
| `soak --for 4m --keep 2`, five cores, from 80 s on | 190 to 316 MiB, 6,725 jobs | 218 to 306 MiB, 7,602 jobs |

We expected the last row to show the fault, and it does not: that store levels off without the change too. The extra writing was not measured.

## What is left

- A compaction whose tables point into over 100 blob files copies their values too, and the check for room does not allow for that. Like any other, it then uses the ballast and waits.
- Pebble lets a fifth of the blob files' bytes be dead before it rewrites any.
- Prefixes that 0.3.0 deleted have no note. They go when a later compaction passes over them.
