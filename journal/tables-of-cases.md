# A row for each shard

Modellers run one program over a list of cases. Without help, each shard had to parse the whole list to find its own row. The commit is f39e47a6, which replaced nothing.

## Where the rows go

| Option | Why not |
|---|---|
| In the contract | A contract has at most 1 MiB, since it is one log entry. |
| The CSV file as an input, parsed by each machine | Row i needs all rows before it. Every replayer would have to agree on CSV's dialects for ever, and a byte order mark would change the hash. |
| A tree of digests, as kept files have | It needs a new way to upload, store and export. |
| **One more input, with an offset for each row** | Chosen. The others were not built. |

The pool sees an ordinary file, in chunks. A shard reads two offsets and its row. In the pool's test, a machine that runs the first rows of a table of 10 MB holds under 3 MiB.
The index still grows with the table, by 40 bytes for each 256 KiB.

A table of two million rows loads in 0.7 to 0.9 s, with 320 MB of memory. Its shards, which do next to nothing, took 19.1 and 17.0 s of processor time in all, against 16.1 and 16.0 s with no table.

No server parses the rows. One that is not sound fails its shard, on every machine alike.

## What is refused

The text is parsed once, on the analyst's machine, and only the columns in use are kept. Two slips would otherwise seal a wrong answer in silence.

- C's `atof` reads `12,5` as 12. Spreadsheets use semicolons just where they write decimal commas, so there we change the comma to a point. Elsewhere such a number is refused.
  So is `1.250` among semicolons, unless another cell shows that the file has decimal points.
- A misspelt `{rian}` would reach the model as text. So a word in braces must name a column, and `{{}` stands for a brace.

## What went wrong

The first vectors passed in Go and on Node while no template was filled in at all: the loader dropped the mark, and both agreed on that contract.
A script that looked for the cell in the kept file found it. Agreement between two replayers does not test what comes before the contract.
