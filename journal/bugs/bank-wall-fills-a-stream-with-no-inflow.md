# A wall fills a channel that no inflow feeds

**Found by** a tester of [the check for walls that fill a channel](bank-wall-fills-the-channel.md).

**How it shows.** A channel is one cell of 30 m wide, and a wall on its bank lies 1 m inside that cell. Beside a tidal creek, a house on the other bank loses nothing with the wall, and $23,245 a year without it. Beside a stream that rain alone feeds, one loses $3,628 with the wall, and nothing without it.

**Cause.** A levee raised whole cells, and the check followed only the lowest way of each inflow. A coastal or rain study may have none, and a side stream is on no such way.

**Fix.** [Walls now lie on the faces between cells](../flood-walls.md), and that check is gone.

**Test.** `scenarios/bank-wall-fills-a-stream-with-no-inflow.py`, with and without `--sea`, failed before and passes now.
