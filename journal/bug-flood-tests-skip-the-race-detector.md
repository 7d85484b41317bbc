# Flood tests skip the race detector

This weakness of the tests is open. A reviewer, a model, found it in reading their history.

**How it shows.** Numerical tests were left out of the race detector, and later work had a data race in the study's tests.

**State.** One small study now runs under it, and 0.6.0's code does not have that race. The tests that call `tier.Numerical` still run only without it.
