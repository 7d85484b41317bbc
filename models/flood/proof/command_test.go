package proof

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/launch"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/models/flood/internal/brook"
)

func TestMain(m *testing.M) { pooltest.Main(m) }

func TestVerifyInPartsAndOnAPool(t *testing.T) {
	tier.Numerical(t)
	t.Parallel()
	config, dir := filepath.Join(pooltest.Start(t, launch.Options{Coordinators: 1, Agents: 3}).Dir, launch.AnalystFile), t.TempDir()
	exportOf := func(liesAbout string) string { // with two jobs of three shards
		site := brook.Mapped("depth").Replace("study.toml", "years = 2000", "years = 300\nyears_per_shard = 100").Append("study.toml", "[[scenario]]\nname = 'raised'\nraise_floors = 0.1")
		file, err := (&notary{t: t, liesAbout: liesAbout}).seal(site, 0).export()
		if err != nil {
			t.Fatal(err)
		}
		return saved(t, file)
	}
	honest, forged := exportOf(""), exportOf("raised-years")
	record := func(name string) string { return filepath.Join(dir, name) }
	expect := func(want string, args ...string) {
		t.Helper()
		var verdict struct {
			Verified      string
			Matched, Runs int
		}
		result := pooltest.Run(t, config, append([]string{"flood", "verify", "--json"}, args...)...)
		got := result.Stdout + result.Stderr
		if result.Code == 0 && json.Unmarshal([]byte(result.Stdout), &verdict) == nil {
			got = fmt.Sprint(verdict)
		}
		if !strings.Contains(got, want) {
			t.Errorf("%v gave %s, want %s", args, got, want)
		}
	}
	expect("{partial 3 3}", honest, "--part", "1/2", "--record", record("1"))
	expect("baseline-years: the records lack 1 of 3", honest, "--merge", record("1"))
	expect("{partial 3 3}", honest, "--part", "2/2", "--record", record("2"))
	expect("{full 6 0}", honest, "--merge", record("1"), record("2"))

	text, _ := os.ReadFile(record("1"))
	if err := os.WriteFile(record("torn"), text[:len(text)-10], 0o644); err != nil {
		t.Fatal(err)
	}
	expect("{full 6 4}", honest, "--record", record("torn"))

	const mismatch = "outputs of job raised-years: MISMATCH"
	expect(mismatch, forged, "--merge", record("1"), record("2"))
	expect(mismatch, forged, "--record", record("torn"))
	expect("may be confidential", honest, "--pool")
	expect("{full 6 ", honest, "--pool", "--everyone")
	expect(mismatch, forged, "--pool", "--everyone")
}
