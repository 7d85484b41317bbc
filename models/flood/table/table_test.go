package table

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
)

func values(text string) ([]float64, error) {
	t, err := Parse("t.csv", []byte(text), "val_struct")
	if err != nil {
		return nil, err
	}
	return t.Numbers("val_struct")
}

func TestTablesAsPeopleSaveThem(t *testing.T) {
	for name, text := range map[string]string{
		"clean":              "id,val_struct\n1,1234.5\n2,-7\n",
		"Windows":            "id,val_struct\r\n1,1234.5\r\n2,-7",
		"tabs":               "id\tnote\tval_struct\n1\t\t1234.5\n2\ta, b\t-7\n",
		"decimal commas":     "id;val_struct\n1;1234,5\n2;-7\n",
		"German thousands":   "id;val_struct\n1;1.234,50 €\n2;-7\n",
		"French thousands":   "id;val_struct\n1;1\u00a0234,5\n2;−7\n",
		"Swiss thousands":    "id;val_struct\n1;1’234.5\n2;'- 7\n",
		"facts in a title":   "Station,12345\nYear,\n2020,\ndate,val_struct\n2001-03-04,1234.5\n2002-01-02,-7\n",
		"a gauge's number":   "39001 Thames,1980-2009\nyear,val_struct\n1980,1234.5\n1981,-7\n",
		"a gauge's place":    "lat,lon\n40.2,-85.4\nyear,val_struct\n1980,1234.5\n1981,-7\n",
		"accountant":         "id,val_struct\n1,\"$1,234.50\"\n2,($7.00)\n",
		"title and gaps":     "Inventory, 2020\n\n# note\nid,val_struct,,\n1,1234.5,,\n,,,\n\n2,-7\n",
		"other names' case":  " ID , Val Struct \n 1 , 1234.5 \n 2 , -7\n",
		"two files joined":   "id,val_struct\n1,1.2345e3\nid,val_struct\n2,-7\n",
		"one column":         "val_struct\n1234.5\n-7\n",
		"wrapped header":     "title\n\nid;\"Street, or\nsquare\";\"val\nstruct\"\n1;a;1234,5\n2;b;-7\n",
		"a quote in a title": "\"Inventory\nid,val_struct\n1,1234.5\n2,-7\n",
		"line break in cell": "id,val_struct\n\"a\nb\",1234.5\n2,-7\n",
	} {
		if got, err := values(text); err != nil || !slices.Equal(got, []float64{1234.5, -7}) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestOtherCellsSettleAnAmbiguousNumber(t *testing.T) {
	for text, want := range map[string]float64{
		"a;val_struct\n1;1.234\n2;0.5\n":   1.234,
		"a;val_struct\n1;1.234\n2;0,5\n":   1234,
		"a;val_struct\n0,25;1,234\n":       1.234,
		"a,val_struct\n1,\"1,234\"\n2,5\n": 1234,
	} {
		if got, err := values(text); err != nil || got[0] != want {
			t.Errorf("%q: %v, %v; want %v", text, got, err, want)
		}
	}
}

func TestAColumnThatIsNoNumberNeverShrinksAValue(t *testing.T) {
	for text, read := range map[string]bool{
		"note,val_struct\n\"12, 14\",\"$100,000\"\nMill Lane,\"$5,000\"\n": true,
		"note,val_struct\n\"12, 14\",\"$100,000\"\n22,\"$5,000\"\n":        false,
		"parcel;floor;val_struct\n7.1;0,0;100.000\n":                       true,
		"parcel,floor,val_struct\n7.1,\"0,0\",100.000\n":                   false,
		"parcel;floor;val_struct\n7.1;0,0;100.000\n7a;0,5;5.000\n":         true,
		"longitude;val_struct\n13.4051;100.000\n":                          false,
		"longitude\tval_struct\n13.4051\t100.000\n":                        false,
	} {
		got, err := values(text)
		if read && (err != nil || got[0] != 100_000) || !read && !strings.Contains(fmt.Sprint(err), "decimals or thousands") {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
}

func TestPercentSignsOnlyInColumnsOfPercent(t *testing.T) {
	parsed, err := Parse("t.csv", []byte("damage_pct;depth\n12,5 %;3%\n"), "depth")
	if err != nil {
		t.Fatal(err)
	}
	if got, err := parsed.Numbers("damage_pct"); err != nil || got[0] != 12.5 {
		t.Errorf("%v, %v", got, err)
	}
	if got, err := parsed.Numbers("depth"); err == nil {
		t.Errorf("a depth of 3%% was read as %v", got)
	}
}

func TestErrorsNameTheRow(t *testing.T) {
	for text, want := range map[string]string{
		"title\nid,val_struct\n1,5\n\n2,n/a\n":    `t.csv row 5: val_struct "n/a" is not a number`,
		"id,val_struct\n1,NaN\n":                  "row 2: val_struct \"NaN\" is not",
		"id,val_struct\n1,1e999\n":                "row 2: val_struct \"1e999\" is not",
		"id,val_struct\n1\n":                      "row 2: val_struct is empty",
		"id,val_struct\n1,1,234\n":                "row 2: 3 cells under a header of 2",
		"id;val_struct\n1;1,234\n":                `row 2: val_struct "1,234" may have decimals or thousands`,
		"id;val_struct\n1;1,5\n2;1.5\n":           `row 3: val_struct "1.5" is not a number like 1234,5`,
		"id,val_struct\n1,5\n\"2,6\n3,7\n":        "row 3: extraneous or missing \"",
		"val_struct,VAL_STRUCT\n1,2\n":            "two columns are called val_struct",
		"id,val_struct\n1,1'6\n":                  `row 2: val_struct "1'6" is not a number`,
		"id,val_struct\n1,1 6\n":                  `row 2: val_struct "1 6" is not a number`,
		"id,val_struct\n1,6''\n":                  `row 2: val_struct "6''" is not a number`,
		"COM,5\nIND,6\nkind,val_struct\nRES,7\n":  "row 2: it looks like the rows below the header",
		"7,1,2,5\nid,x,y,val_struct\nnew,3,4,6\n": "row 1: it looks like the rows below the header",
		"id,value\n1,2\n":                         "no header with a column val_struct",
	} {
		if _, err := values(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v; want %s", text, err, want)
		}
	}
}

func TestAFilterTakesOtherSpellingsAndRefusesNearMisses(t *testing.T) {
	for cell, want := range map[string]string{
		"res": "[true true]", "RES1": "[true false]",
		"RES.": `row 3: kind "RES." is nearly "RES"`, "ＲＥＳ": `row 3: kind "ＲＥＳ" is nearly "RES"`,
	} {
		parsed, err := Parse("t.csv", []byte("kind\nRES\n"+cell), "kind")
		if err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprint(parsed.Matches(map[string]string{"kind": "RES"})); !strings.Contains(got, want) {
			t.Errorf("%q: %s; want %s", cell, got, want)
		}
	}
	parsed, _ := Parse("t.csv", []byte("basement\n1\n1.0\n10\n"), "basement")
	if got, err := parsed.Matches(map[string]string{"basement": "1"}); !slices.Equal(got, []bool{true, true, false}) {
		t.Errorf("%v, %v", got, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("title\nid;val_struct\n1;1.234,5\n\"a\";(7)\n")
	f.Add("\"a\nb\",val_struct\n\"1,2\",\"1,234\"\n")
	f.Add("a,val_struct\n\",1\n\",2\n")
	f.Add("val_struct\tb\r\n1e3\t\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		numbers, err := values(text)
		if err == nil && slices.ContainsFunc(numbers, func(v float64) bool { return math.IsNaN(v - v) }) {
			t.Errorf("not finite: %v", numbers)
		}
	})
}

func TestAListOfCodesSaysNothingOfDecimals(t *testing.T) {
	for text, want := range map[string]float64{
		"peak_cfs,peak_cd\n\"4,410\",\"2,5\"\n":         4410,
		"peak_cfs,gage_ht_cd\n57.143,\"1,2\"\n":         57.143,
		"peak_cfs\tpeak_cd\n4,410\t2,5\n":               0,
		"peak_cfs,remark\n\"4,410\",\"2,5\"\n":          0,
		"peak_cfs;stage;qualifier\n4,410;2,5;\"1.2\"\n": 4.41,
	} {
		parsed, err := Parse("t.csv", []byte(text), "peak_cfs")
		if err != nil {
			t.Fatal(err)
		}
		got, err := parsed.SparseNumbers("peak_cfs")
		if want == 0 && !strings.Contains(fmt.Sprint(err), "decimals or thousands") || want != 0 && (err != nil || got[0] != want) {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
}

func TestDittoMarksLoseNoRows(t *testing.T) {
	for _, text := range []string{
		"id,street,val\n1,High,5\n2,\",6\n3,\",7\n4,Low,8\n",
		"id;val;street\n1;5;High\n2;6;\"\n3;7;\"\n",
		"street\tid\nHigh\t1\n\"\t2\nLow\t3\n\"\t4\n",
	} {
		if _, err := Parse("t.csv", []byte(text), "id"); !strings.Contains(fmt.Sprint(err), "t.csv row 3: a quote mark") {
			t.Errorf("%q: %v", text, err)
		}
	}
	if parsed, err := Parse("t.csv", []byte("id,address,val\n1,\"2 High St\nMuncie, IN\",5\n"), "id"); err != nil || parsed.Len() != 1 {
		t.Errorf("an address of two lines: %v", err)
	}
}

func TestANamedColumnIsNotItsNamesake(t *testing.T) {
	for column, want := range map[string]string{"Contents ($)": "[9000] <nil>", "Contents (%)": "[50] <nil>", "contents": "two columns are called contents"} {
		parsed, _ := Parse("t.csv", []byte("id,Contents (%),Contents ($)\n1,50,9000\n"), "id")
		err := parsed.Alias(map[string]string{"val_cont": column})
		if got := fmt.Sprint(parsed.Numbers("val_cont")) + fmt.Sprint(err); !strings.Contains(got, want) {
			t.Errorf("%s: got %s, want %s", column, got, want)
		}
	}
}
