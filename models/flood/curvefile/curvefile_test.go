package curvefile

import "testing"

func FuzzRead(f *testing.F) {
	f.Add("Occ_Name\tOcc_Description\tCat_Name\tParameter\tStart_Data\nA\t\t\tStage\t0\t1\nA\t\t\tS \t0\t9\nA\t\t\tSN\t0\t1\nA\t\t\tC\t0\t9\nA\t\t\tCTL\t0\t1\nA\t\t\tCTU\t0\t11\nA\t\t\tStruct\tN\t\t0.5\t\tT\t\t3\t4\n")
	f.Add(`{"occupancytypes":{"A":{"componentdamagefunctions":{"structure":{"damagefunctions":{"depth":{"damagedriver":"depth",
"damagefunction":{"xvalues":[0],"ydistributions":[{"type":"NormalDistribution","parameters":{"mean":1,"standarddeviation":2}}]}}}}}}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		all := func(string) bool { return true }
		tables, err := ReadConsequences("file", []byte(text), all)
		if IsFDA([]byte(text)) {
			tables, err = ReadFDA("file", []byte(text), "ft", all, true)
		}
		if err != nil {
			return
		}
		if parts, err := tables.Curves.Texts("part"); err != nil || len(parts) != tables.Curves.Len() {
			t.Errorf("%d parts in %d rows: %v", len(parts), tables.Curves.Len(), err)
		}
	})
}
