# Proving a whole study

## The problem

A job's export proved that its outputs follow from its inputs, and nothing else. The inputs were binary files with no trace of the terrain or
the buildings. A years job with its depths halved replayed as a match. And the pool served any attached page as it was, green badge and all.

## Checking the links

The first sketch had a checker for each link: rebuild the site, rebuild the ladder, rebuild the depths. Each would have repeated a part of the
study's own logic, and a new kind of job would have gone unchecked until someone remembered it.

Instead the check *is* a run of the study, with a runner that computes nothing. It compares each job that the study makes with the sealed
one, and hands back the sealed outputs. It checked the record job and flood maps with no code for either. The price is that a study's
jobs and figures must be a pure function of its files and of earlier outputs. So `results.json` lost the fields that no export proves, such as a job's count of runs.

The cheap links are checked before any shard runs, so a changed figure is found in seconds even in a study of days.

## Years later

| Option | For | Against |
|---|---|---|
| The export carries the readers and the report as a WebAssembly program | Any later change is free, and every platform is alike by construction. | A forger brings his own program, so a list of trusted hashes is still needed. A second committed binary would change with every edit of a message. Large GeoTIFFs would be read on one core. We did not build it. |
| Compare figures within a tolerance | No care over arithmetic | Inputs are hashed, so they must be exact anyway, and a page has no tolerance. |
| **A numbered method, held by frozen exports** | Plain Go, and fast | A later release that changes a reader or the page must keep the old code beside the new. |

When that day comes, the first option is the way to keep a retired method: compile it once, and ship it with the program and not in the export.
The kernel is not tied to the method in that way. It travels in the export, and a new kernel only adds the old one's hash to a list.

## The same bytes everywhere

Go fuses `a*b + c` on arm64, and `math.Exp`, `Log` and `Hypot` differ between processors. Care had not been enough: a test that compiles the host's
packages for arm64 and reads the assembly at once found four fused operations and a `Hypot`, in code that was written to avoid them. Even
`x/2 + y` is fused, since the compiler turns the division into a product.

The report's pictures were PNGs, whose bytes depend on the deflate encoder, and Go does not promise that it stays the same. They could have been compared as pixels, with a
special case in the checker. They are GIFs instead, since LZW has no choices to make. For the same reason the GeoTIFF is not compressed.

## What the pool shows

The pool cannot check a report, since it knows no model. A banner in front of the analyst's HTML could be hidden by that HTML's own style sheet. So the
report is the `srcdoc` of a sandboxed frame, under the pool's own notice.

One report with all scenarios used to go on every years job, so sharing one job showed them all. Each now gets a report of its own scenario.
Shared floods get none. The pool finds a dispute of theirs by the job names in the report.

## The losers' code

Commit 3b59861 has the PNGs, and one report for all scenarios. A checker for each link, and the table's other two options, were never committed.
