# A cell of an unused column made values 1,000 times too small

**Found by** a tester who tried other projects' bug reports on Tidepool.

**How it showed.** A table with `$100,000` and a remark `12, 14` lost 17.04 a year for 17,040.48. So did a German one with `100.000` and a parcel `7.1`.

**Cause.** When every cell of a column read two ways, the first telling cell of any column decided.

**Fix.** Only columns that hold nothing but numbers have a say, and they must agree. Even then a building's value gets three decimals only if that mark is the usual one for the separator, since a whole column of parcels or degrees can mislead too. If they disagree, a value is read as thousands only where one of them has the usual mark, as in both of these tables. Otherwise the number is refused as ambiguous.

**Cost.** A table whose columns of numbers disagree on the mark is refused, if one that is read cannot settle it by itself.

**Test.** `TestAColumnThatIsNoNumberNeverShrinksAValue`, and `FuzzParse`.
