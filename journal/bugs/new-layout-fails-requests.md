# A new layout of cells failed the requests that were under way

**How it showed.** While thousands of agents joined a pool on many hosts, four of a few hundred changes failed with "EOF; the change may or may not have been made", though no server had died.

**Cause.** For a new layout the leader ends its links, so that gateways report their agents again. A gateway took the end of a link for the loss of its leader, and broke off every request and tunnel to it.
A client repeats most requests, but none whose answer holds a new secret, such as `invite create` and `account add`. A raise of the rules ends the links too.

**Fix.** Requests have connections of their own, so they now go on if the same leader is back in the same term. They still end at once if it steps down or another takes over, and after 3 s of silence, as for a leader that has frozen.
To keep the links would have needed a new message, which older gateways do not know. To have the client repeat the request would not do, since a secret is shown only once.

**Test.** On real processes, four clients added accounts without a pause while a pool grew from one cell to three, and then to six. Before the fix, 4 of 4 runs had that error. After it, none of 13,652 requests in four runs failed.
`TestARequestOutlastsItsLeadersLinkButNotItsTerm` makes it happen at will.
