# Tables are declared, not guessed

Release 0.7.0 had about 400 lines that guessed which rows of a table were totals or averages, and which columns held numbers. Each fix let the next table through, or refused a sound one. `basin,180` below 40, 90 and 50 has the same form as `west,180`, and `30 min` may be a duration or a storm's name. `NA` and empty cells passed on purpose, and most models read them as 0.

| Option | Outcome |
|---|---|
| More rules | Two tables with the same bytes can mean different things, so some answer stays wrong. |
| `cases` and `text_columns` as options, with the rules as the default | The default stays wrong, and the rules stay. |
| The analyst lists every column's type | It says no more, and is long for a wide table of numbers. |
| **`cases` is required, and a column holds plain numbers unless it is in `text_columns`** | Chosen. |

Neither key is in the contract, and a table that passes gives the model the same bytes as before. So no hash changes. Without the rules, `inspect` of a table of two million rows took 3.1 and 5.4 s on a busy machine, against 12.0 and 14.7 s before.

An analyst can still paste the count from the refusal without looking. So the refusal quotes the first and the last row, which is where units and totals stand. A count also catches what no rule looked for: a table that was cut short, or an empty cell in a table of one column.

With a count it is safe to skip a title above the header, as flood studies did. So both now split their tables with `internal/csvtable`, and studies gain the job reader's choice of separator. What a cell means stays apart. A study reads its numbers itself, so it can take `$1,200`, while a job hands the text to a model that cannot. A study's record of peaks has no declared length, so it still refuses a row called `Total`.
