# Splitting the reader of flood studies

Package `study` turns an analyst's files into the kernel's inputs. Each feature had added methods to one `loader`, which embeds the whole study. So the code that places a culvert could change a building, and no signature said what a step needed.

## The cuts that were weighed

| Cut | Outcome |
|---|---|
| By stage: reading, planning, running, results | It was there already. Planning, running and results are in `flood` and `report`, and `study` only reads. |
| The file's keys in one package, and their checks in another | Not built. Every new key would touch both, and the loader would lose no method. |
| A type for each subject, each embedding the loader | Not built. It lowers the count of methods, and all still share everything. |
| By subject: water, buildings, maps, catalogue | Not built. They depend on each other both ways: maps are sampled at the buildings, a catalogue is read as maps or as series, and a scenario changes all four. |
| Take out whatever needs no knowledge of the study | Built. Each part takes a few plain values, and the compiler keeps it from reaching back. |

## Sizes

Commit fcbaa451 made the split, so its parent has the old code. Lines leave out tests.

| Package | Before | After | Its one job |
|---|---|---|---|
| `study` | 8,729 | 5,846 | how the keys bear on each other |
| `study/works` | | 1,127 | placing levees, breaches, culverts, pumps and inflows on cells |
| `study/dem` | | 615 | checking heights, and joining tiles |
| `study/maxima` | | 507 | reading a gauge's record |
| `study/rawfile` | | 359 | opening and listing files |
| `units` | | 170 | units, and the range of each quantity |
| `study/recession` | | 101 | continuing a series beyond its end |
| added to `table` and `curvefile` | | 298 | reading columns, and curves |

The loader went from 200 methods to 152, which is still too many. The next cut would be a reader of maps that takes a list of places instead of the buildings.

The type `bound` went too. A list of ranges is now `cmp.Or` over calls of `units.Within`.

Names inside the kernel's packages, such as `hydro.pace` and `sim.tally`, were left alone. Go writes the names of methods into `kernel.wasm`, so renaming one would change every study's hashes.
