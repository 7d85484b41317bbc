# A layer that is a view was not seen

**Found by** a tester who tried other projects' bug reports on Tidepool.

**How it showed.** With no layer named, the view's base table was used in silence. Named, it was said not to exist.

**Cause.** The list of layers asked for tables only.

**Fix.** Views are layers, read in the order of their first column. One that needs a GIS's own functions is refused as such.

**Cost.** A file with a table and a view of it now needs the key `layer`.

**Test.** `TestAViewIsALayer`.
