# The pool admits kernels itself

## The problem

A contract names the kernel *after* admission has rewritten it for canonical NaNs and a fixed stack depth. Agents
rely on that. With a module that skipped the rewrite, honest machines could disagree, and the losers would be
convicted as liars: one analyst could burn the fleet's trust. And a Python script with only the standard library
cannot run the rewriter at all.

## The options

| Who admits | Verdict |
|---|---|
| The client, and the pool believes it | Open to the attack above, and only Go can submit. |
| The client, and the pool checks | The check is the rewrite again. It costs the same, uploads two modules, and still shuts out Python. |
| Each agent | A refusal would come after the job exists, and agents of two versions could run two modules. |
| **The leader, from the module as built** | One upload, any HTTP client, and a refusal before anything is made. Chosen. |

A submission is therefore a job file as JSON, checked by the job file's own code. The Go client still admits the
kernel as it reads the job file, which gives the error before any upload, and a test holds the two contracts equal.

## Its cost

Three runs with the flood kernel (2.5 MB as built, 3.0 MB admitted), three coordinators, on a shared machine under a
load average near 100:

| Step | ms |
|---|---|
| admission alone, in the client | 404, 485, 514 |
| first submission: upload, admit, store both modules, commit | 444, 451, 359 |
| second submission of that kernel | 7.8, 8.6, 7.8 |

So the leader remembers each outcome for ten minutes. It does so for each analyst apart: with one cache, 8 ms
against 400 would tell an analyst that a rival runs the same model. For that reason too, a file counts as
uploaded only for those who have sent its bytes.

## Slow work and a five-second promise

A client must refuse within five seconds when there is no majority, so it drops a gateway after two seconds of
silence. But a kernel may be 25 times the flood model's size, and take longer than that to admit. Interim `102`
responses would keep the client waiting, but Python's `http.client` skips only `100`. Instead admission runs apart from the
request. After one second the pool answers 429, which also proves that it has a majority, and the client asks again.

The client's first rule for giving up had two faults, both from the gateway's 1.5 s wait for a leader:

- The deadline cut the last attempt short, so a submission that had surely failed was reported as unknown.
  The client now starts no attempt at a change that it has no time to finish.
- That cure made `submit` give up after 2.0 s with a frozen first gateway and a healthy second. The mock gateways had
  missed it, and SIGSTOP on a real pool showed it. The rule now holds only once every gateway has been tried.
