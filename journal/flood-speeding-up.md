# Paying for speed

## The problem

The local-inertial scheme leaves out the head that it takes to speed water up. A search for gaps put a weir's limit on those that it found. It [missed most kinds](bugs/some-gaps-pass-too-much.md), which passed up to 2.8 times what they can, and it [took streets for gaps](bugs/streets-are-taken-for-gaps.md).

## Options

| Option | Why it was left, or taken |
|---|---|
| A better search, in metres and at several levels | It would still miss some shape, and its cost grows with the fourth power of a gap's cells. Not built. |
| The whole advection, in each step | Every step would cost more, and every fitted roughness would move. Not built. |
| Each face pays for its gain since the face before | Nothing is given back when water slows, so each bump and each crossing would cost head. Not built. |
| **A limit on each face, from the speed that its water has paid for upstream** | A survey finds it as a drag, so the step and its assembly are as they were. Uniform flow never meets it. |

`hydro/speedup.go` has the rule. What the water has paid for is carried downstream, and fades over 150 depths, which is about how far a jet coasts on smooth ground.

## What each part is for

| Without this | This went wrong |
|---|---|
| A long memory, and room above the speed's square | With 50 depths and 1.5, streets stood 1.4 to 2.4 times too deep between side streets of 30 m. |
| A crest's charge counts as paid | Wide, slanting levees passed 0.79 to 0.90 of a weir's flow, since they paid twice. |
| A sub-grid's crest allows for its slant only once | A diagonal levee passed 0.68 to 0.76. |
| The drag is held near what a steady flow needs | Peaks in tidal estuaries moved by up to 4 cm with the step. This came together with the longer memory. |
| The paid speed is kept as a multiple of the arriving one | As a multiple of the leaving one, a brook's mouth swung between 0.9 and 2.6 m/s at each survey. As a plain speed it lagged a rising torrent, whose peaks moved by 1 m with the step. |
| An inflow's or the sea's water arrives as one stream | With only its faces to go by, a fed cell's limit came and went with a trickle from the side, and its peak moved by 1.6 m. With no limit, [a gap beside it passed too much](bugs/gap-beside-an-inflow-passes-too-much.md). |
| A whole survey moves a face's charge only a quarter of the way | A winding river rocked by a centimetre for ever, and its study was refused as unsettled. With that quarter at every survey, a bore's peak moved by 0.1 m. |
| The speed is carried two cells at each survey | With one, a gap at Muncie took hold late, and the average loss was 0.14% from the oracle's. With two it is 0.07%, and with four 0.06%. |
| Room for three times the speed's square, on the terrain's own cells | With twice, gaps passed 0.98 to 1.05. But a river was charged at the corners of its cells, once those were cut in nine, and the study's error of the cells was 3.4 times the change that it was tested against. With four times, a gap passed 1.20. |
| A slanting channel's necks are no narrowings | One of two cells [stood up to twice as deep](bugs/narrow-slanting-channels-stand-too-deep.md). |
| A sub-grid's throat keeps its own face's friction | A shallow underpass passed too much, and the town behind it lost up to 12% too much. |

I first blamed the swinging on the limit's sharp edge. Fading it changed nothing.

## Results

Each gap's figure is its flow ÷ the most that Bernoulli allows.

| Case | With the search | Now |
|---|---|---|
| The six kinds of gap that passed too much | 1.13 to 2.73 | 0.98 to 1.10, over these and four more |
| Muncie's levels against HEC-RAS at three flows, RMSE in feet | 0.52, 0.78, 1.04 | 0.52, 0.74, 0.99 |

The roughness was not fitted again. The oracle has the same rule, written plainly, and no longer takes anything from the search. The two now agree less closely at Muncie, within 7 mm where they were within 1.6, since the oracle carries the speed at every step.

In a profile of two floods at Muncie, with one cell carried at each survey, the rule took about 7% of the time. The second cell should add 5%. It takes 16 bytes for each cell.

These are the demo's five floods on halved cells, which are its longest shards. The steps are exact. The times are of one run each, under Node's WebAssembly on a crowded machine.

| Solver | Steps | Most in one flood | CPU-seconds |
|---|---|---|---|
| Before the search, and before a skip could be undone | 425,000 | 156,000 | 45 |
| With both | 486,000 | 186,000 | 52 |
| With this limit, and the stricter skip | 390,000 | 147,000 | 50 |

Undoing skips added the same 14% of steps [by itself](flood-waits.md#the-slow-shards). That is too little to explain why the demo went from 40 s to 63.

## What is left

- [A swift river passes a mild narrowing too easily](bugs/swift-river-passes-a-bridge-too-easily.md).
- The limit is the loss-free one. Real openings pass a little less, by their contraction and their piers.
- A drowned gap of one face, in a thin wall, takes its depth from upstream. On paper it can pass up to 17% too much, just before it runs free.
- A sub-grid's layout still searches for gaps, to part its cells there. That search sets no limit.
