# Reading the GIS formats against GDAL and PROJ

Our readers had been tested on files that we chose. So we had GDAL 3.6 write 6,060 EPSG systems, each in six forms: its code, three dialects of
Well-Known Text, and two kinds of GeoTIFF keys. We projected a point of each system's area, and compared it with PROJ's. We also read how GDAL opens a GeoTIFF.
Every fault below gave a wrong figure with no message.

| We believed | In fact | It caused | Cure |
|---|---|---|---|
| GDAL keeps a band's scale and offset in its own tag | With a system for heights, it puts them in the third axis of the grid's placing | Centimetres were read as metres | Read that axis |
| A datum on WGS 84's ellipsoid is within 2 m of it, but for Greece's and Israel's | Six more are not. VN-2000 is 225 m away. | Buildings in the wrong cells | They are refused, with the command that projects them |
| A code means what the dataset says | GDAL takes a withdrawn code for its successor. 2244, Indiana East, was withdrawn for a wrong northing. | Buildings 635 m from where a GIS shows them | The same as GDAL, for 337 codes |
| Two grids in degrees are in one system | Tokyo's datum is 450 m from WGS 84 | Maps that did not line up | Another ellipsoid is a contradiction |
| A GeoTIFF is all in one file | `.aux.xml` overrides its scale, marker, place and system, and `.msk` masks it | Another grid than the analyst saw | Refused if they differ |
| Only gauge records come in pages | ArcGIS, WFS and OGC's APIs send buildings so too, each with its own sign | The loss of the first page alone | Any GeoJSON that says so is refused |
| A key's code is below 32,768 | Private codes lie above, and we took their remainder | ESRI's Web Mercator became a grid of Quebec | Refused as unknown |

Afterwards no form of any system that we accept is over 4 m from PROJ. Cells were right in 814 GeoTIFFs of every type, compression, predictor and layout.
The 18 others were big-endian with the predictor for floats, which this GDAL cannot read back itself. Layers with heights showed two needless refusals: EPSG:4979, and GeoJSON's name for a compound system.

## Sidecars: read them, or refuse

Applying an `.aux.xml` would spare the analyst one command. But it would then be one of the study's raw files, and a GIS rewrites it with statistics
whenever it opens the grid, so looking at a map would change the study. We only compare it, and `gdal_translate` folds it into the file.

## Withdrawn codes: follow GDAL, or refuse

PostGIS and pyproj take such a code literally, so a file could mean either. Refusing was our first choice, but the remedy that we print is a GDAL
command, which would have given a system that we then refuse too. Following GDAL puts each building where the analyst's GIS shows it.

## The losers' code

Commit 8b3d279 is the last with these faults. Applying a sidecar, and refusing withdrawn codes, were never committed.
