# The Python package

**The problem.** Analysts work in notebooks. The example `submit.py` was a second client of the HTTP API, with its own reader of job files, chunks and retries. It had bugs of its own, such as [this one](bugs/python-example-shifts-files.md), and took no table or sweep.

| Choice | Option | Outcome |
|---|---|---|
| Reaching the pool | Grow that client | Not built: every rule of a job file would be written twice |
| | Run the command, and read its JSON | Chosen. A call costs about 35 ms. |
| Progress | Ask `status` again and again | Not built: a local run has no status |
| | Read the command's own lines | Not built: they are for people, and come every five seconds |
| | `TIDEPOOL_PROGRESS=json` makes each of its bars a line of JSON | Chosen. Uploads, sweeps and studies all get a bar. |
| Integers | `int64` whenever each value fits | Not built: `array.sum()` would then wrap in silence |
| | `int64` if the sum of their sizes fits, and otherwise Python's | Chosen |

## Speed

`python/bench.py` reads an export through the package, and has the command print it to `/dev/null`. For 64 values both take 35 to 40 ms. The first version was slow on large outputs, for two reasons. Package `json` made a list for each row and an object for each value. And the command's own `--json` built the outputs' whole text, which Go's encoder then scanned again.

These are seconds for 2,097,152 values in rows of two, with Python's start of 0.2 s. Each is one run, on two cores of a busy machine.

| | i64 | f64 | Peak memory for i64 |
|---|---|---|---|
| Package `json` | 6.1 | 4.2 | 517 MB |
| numpy reads the outputs' text | 1.8 | 3.0 | 212 MB |
| and the command streams it | 1.4 | 2.3 | 191 MB |
| The command alone, before | 1.4 | 1.9 | 208 MB |
| The command alone, streaming | 0.75 | 1.0 | 179 MB |

numpy's `fromstring` took 0.16 s for those integers and 0.81 s for the floats, `loadtxt` 0.48 and 0.97 s, and `split` 0.69 and 1.14 s. We had guessed that the floats would be the worse gap, but the integers were, since each was first a text. What is left is the exact reading of 17 digits, at 0.4 µs a float. Only a binary format would remove that.

A sweep's table comes as texts, and takes about 1 µs a cell: under half a second for 10,000 variants of 30 columns, and 6 s for a million stacked rows of 7.

Importing pandas and tqdm takes 0.5 s, so the package does that only when a frame or a bar is needed.
