# A wall fills a channel that no inflow feeds

Open.

**Found by** a tester of [the check for walls that fill a channel](bug-bank-wall-fills-the-channel.md).

**How it shows.** A channel is one cell of 30 m wide, and a wall on its bank lies 1 m inside that cell. Beside a tidal creek, a house on the other bank loses nothing with the wall, and $23,245 a year without it. Beside a stream that rain alone feeds, one loses $3,628 with the wall, and nothing without it.

**Cause.** A levee raises whole cells, and `checkChannels` follows only the lowest way of each inflow. A coastal or rain study may have none, and a side stream is on no such way.

**No fix was tried.** The check could follow the lowest way from each building too. But a levee is often meant to cut those ways, so that could refuse ordinary studies, and there was no time to test it on them.

**Test.** `bugs/bank-wall-fills-a-stream-with-no-inflow.py`, with and without `--sea`, is expected to fail.
