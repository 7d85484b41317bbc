# An old program gives up a slow upload

A tester, a model, found this. With no `coordinator_pin`, 0.6.0's program gives up 3 MiB over 56 KiB/s after 30 s, once the gateways are upgraded.

It is not mended. It is a cost of [the fix for uploads behind nginx](show-life-stalls-uploads-behind-nginx.md), which is kept, since that bug stalled fast links too. The changelog has the upgrade step.
