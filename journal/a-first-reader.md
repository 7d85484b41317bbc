# What a first reader could not follow

The manual had just been rewritten around each role's tasks, by writers who knew the code. To learn whether an outsider could use it, a model that had seen nothing of the project read only the README and `docs/`, and did each role's first task on real processes. Only then did it read the code, to learn what each unclear sentence should have said.

## The tasks

| Role | What was done | From the manual alone? |
|---|---|---|
| Newcomer | the demo, and the README's job | yes |
| Flood analyst | Muncie, a levee, new values, the catalogue and the region; the catalogue also on a pool, exported and verified | yes |
| Modeller | a kernel in Go, in a folder of its own | **no**: nothing said how a module outside the clone finds package `kernel` |
| Modeller | a C program with a table, a template and kept files | **no**: it wrote a file of a fixed name, and "rename its file" did not say how, in a model that is not to be changed |
| Modeller | the API, from the Python example and from curl | yes |
| Volunteer | join, set terms, pause and leave, in a terminal | yes |
| Operator | three coordinators and a gateway; a backup; the loss of all three disks; a recovery; a drill | **only with `--help`**: the guide assumed the package and systemd |
| Regulator | replay, audit, `check-seal`, the Node replayer and openssl | yes |
| Developer | say where a confirmer is drawn, and how to test a change | nearly: the page named the right file, but its test command left out `pool/draw` |

No task gave a wrong result or lost data. The services, the packages, the proxies and kernels in Python or Rust were not tried, and the specifications were not read.

## The sentences

It mended 123 places in 27 pages, which grew from 48,139 words to 48,955. The reader sorted them itself, so the counts are one model's judgement.

| Pages | Could not be followed at first reading | A word that was not defined | A missing step, or a wrong link or figure |
|---|---|---|---|
| Floods | 23 | 9 | 2 |
| Kernels, jobs, the API and replays | 15 | 3 | 5 |
| Volunteering, operating, trust and known issues | 36 | 2 | 6 |
| README, changelog, glossary and architecture | 5 | 12 | 5 |

Most of the first column were true, but had been shortened until only their writer could read them. They were of three kinds:

- **A small word stood for something that was never named.** "If there is no other, first stop it." "These commands have 3 GiB" opened a section that named no command.
- **A plain word had two meanings here.** A *cell* is part of a pool, a square of terrain and an entry in a table. A *key* is a secret and a setting. That an audit "adds the subtrees" read as a sum.
- **A rule was given without its reason.** "Machines only claim their size, so an invitation with just over a twentieth of them may be large enough" needs the fact that larger machines are drawn more often.

The page on the flood model also had a line and a half twice, from an edit. No test reads prose, so only a reader finds that.

## The messages

Five messages of the product misled the reader, and were changed.

- After the recovery, a job of four shards stood at 0% for over a minute, and each agent said "the pool has sent no work that fits this machine's caps". The reader took that for a stall caused by the restore, which was wrong. The agents were compiling at the lowest priority on an overloaded machine, and the job then sealed. An agent that holds work now says that it is fetching or compiling.
- `restore` said that the folder of a coordinator that had started on an empty disk "is not the data folder of a coordinator", though the guide says to bring every folder. It now says to leave out an empty one.
- The demo announced four jobs, and ran seven.
- A study's summary had "the record's length leaves −$3.89M to −$1.7M".
- It also had "By a few floods on cells of half the size, solving the same ground…".

## What was left

- `estimate` spoke of "your share of 13 slots", and later of 6, in a pool of 4. It weighs each slot by its measured speed, and the overloaded machine probably made those speeds scatter.
- `worker list` shows a machine that has left for good as "not connected".
- A study prints a hash for every step, 29 of them for the example region, which pushes its losses off the screen.
