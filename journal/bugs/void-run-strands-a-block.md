# A void run left its block unsettled for ever

A run on a second engine that differs puts its block on trial, and so unsettles it. If its worker is then caught elsewhere, or banned, that run is void.
But a catch counted again only the blocks on which the worker had a *vote*. The block stayed unsettled, though it lacked nothing.
The next run of the trial mended that. A new leader asked for none, so the job waited for ever, and so would those that rest on it.

`FuzzCellsUnderFaults` met it in 3 seeds of 1,500. A trial's runs are now listed under their workers as votes are, and `engine-run-voided.txt` is the test.
