# An analyst's own report needs no frame

## The problem

The pool shows an attached report in a sandboxed frame, under a notice that it has not checked it. The frame keeps the report's styles from hiding that notice.
But a browser prints only what a frame shows, so a report came out as one cut-off sheet. And each scenario's job carried only its own scenario, so that sharing one job revealed no other.
The study's own analyst thus never saw what a levee saves.

## Printing

| Option | Verdict |
|---|---|
| Size the frame to its content | It needs a script inside the report's sandbox. |
| A very tall frame on paper | Blank sheets, and still a limit |
| The report in a shadow tree, with its painting contained | Its rules for `body` and `:root` would stop working, and it would have to be parsed to keep it inside. |
| No frame for anyone | A report could then hide the notice from the regulator that it is meant for. |
| **No frame for the analyst who attached it** | Chosen. Nobody is deceived by their own page. Others get the frame, and a download that prints. |

## The whole report

| Option | Verdict |
|---|---|
| Attach it to the study's `record` job | No new state, but sharing that job would reveal every scenario, and nobody would look there. |
| One file with both pages in it | Fifty scenarios would store the whole report fifty times. |
| **A second, private report in a job's settings** | Chosen. It is one field. Replacing the shared report drops it, so it cannot outlive what it adds to. |

None of the losing options was built.

## The page's other slips

Cancel read its job from the address, which changes before the screen does. Each form now carries its job and value, so a refresh replaces any form whose meaning has changed.
A double click is told by the browser's own count of clicks. We weighed making new buttons deaf for a moment, but a test of that depends on the clock.

Cookies ignore ports, so two `tidepool web` shared one. Each now puts its port in the cookie's name. The browser still sends both to any server on that host.

A first try at naming a dead gateway took every failed request for one. But a gateway without a leader refuses the tunnel, which is also a failed request, and the existing test of an outage caught that. Only a failure to dial counts.

## The losers' code

The report that was always framed is in 9ee8d5f, and the change is b1b60ab. Nothing here changes speed, so nothing was timed.
