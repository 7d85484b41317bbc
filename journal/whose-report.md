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
| **No frame for the analyst who attached it** | Chosen. Nobody is deceived by their own page. Others get the frame. |

### A shared report prints too

A reviewer who printed still got only a sentence that told them to download the report, and the download lacks the notice. So the shadow tree was built after all, for paper alone.

- It needs no parser. Only its end tag ends a template, so that one name is changed as the report streams by.
- Rules for `html`, `:root` and `body` are pointed at two elements that stand in for them. A miss there spoils only the look.
- The tree can style its own host, so the box that clips it is one level further out. It clips only upwards and downwards, so a wide page is still shrunk to fit.
- The screen keeps the frame, since a click could lift a popover out of any box. The page therefore carries the report twice.

In Chromium 156 a flood report printed on eight sheets, with its colours, chart and map. The notice stayed whole above reports that tried fixed positions, negative margins, shadows, `@page` and end tags. No other browser was tried.
The page that printed only a sentence is in f5c7bd04.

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
