# The parts of the ledger and of a leader

## The problem

`Ledger` had 196 methods, and a leader's `reign` 91 after its sessions had left it. Any of them could touch any field, so to learn who changes a list of jobs a reader had to search all files.
Three small parts (accounts, workers and files) had been split off earlier, and had made no difference to the rest.

## The options

| Option | Verdict |
|---|---|
| A package for each part of the ledger | Every part changes the same private records. They would have to be exported, and the dispatcher could then write to them. That is what [the first split](splitting-the-rules.md) ended. |
| Parts behind interfaces | Each would have one implementation, and a vote makes dozens of such calls. |
| **Types in one package, each embedding only the parts below it** | Chosen. The compiler refuses a call upwards, and callers outside see no change. |
| **Packages, where a part needs only what is exported** | Chosen for the coordinator's files and backups. They import the coordinator, which no longer knows of them. |

None of the losers was built.

## How the parts were found

A script listed what each method uses of its receiver. We named the parts and their fields, and it put each method in the lowest part that its calls allowed, and printed the call that pushed it up.

Our first guess put 27 methods higher than their files. Nearly all were pushed there by three helpers that only mark something as changed: `announce`, `thaw` and `saveBlock`.
With those in the lowest part, no call went upwards. We had expected counting votes and ending jobs to call each other, but only the first calls the second.

A leader had one real cycle. An agent that attaches resumes its upload, and an upload needs its agent's session. So the table of sessions takes one callback.

| Type | Methods before | After | Its parts |
|---|---|---|---|
| `Ledger` | 196 | 43 | values 42, votes 39, files 34, jobs 24, workers 24, counting 22, the command in hand 18, accounts 12 |
| `reign` | 91 | 14 | fetching values 36, sealing 16, sessions 14, the ballot 10, keepers 10 |

The commits are 453bbc2 and 60dfb33, and 7ef190c for the packages. The first two change receivers and move fields, and no test but for the text of two planted bugs.
A call to another part follows one more pointer. We did not time that apart.

## What it did not do

The split added about 100 lines, and the methods are as many as before. `Job` still has 97, of which half only read a field.

We also looked for code to delete in the servers, and found about 400 lines: plumbing of the API's handlers and of the metrics, and fixed records that `encoding/binary` can lay out.
About a third of that is the headers of small files that joined others. A search for dead and repeated code found nothing more.
The first version of the rules looked like a candidate, but a log that 0.2.0 stored can end with entries that only those rules apply rightly.
