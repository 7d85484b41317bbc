# A header cell of two lines was refused

**Found by** a tester who tried other projects' bug reports on Tidepool.

**How it showed.** A sheet with a wrapped title before `val_struct` had "no header with a column val_struct".

**Cause.** The search for the header tried one line at a time.

**Fix.** It tries the whole row that starts on each line.

**Cost.** None.

**Test.** `TestTablesAsPeopleSaveThem`, and `FuzzParse`.
