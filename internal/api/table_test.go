package api_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

func TestAPoolRunsTheFirstRowsOfALongTableWithoutFetchingTheRest(t *testing.T) {
	tier.Long(t)
	p, dir, rows := startPool(t, smallPool(3)), t.TempDir(), []byte("rain\n")
	for row := range 500_000 {
		rows = fmt.Appendln(rows, row)
	}
	text := fmt.Sprintf("kernel = %q\n", must(filepath.Abs("../../docs/vectors/kernel/relay.wasm"))) + `seed = 1
shards = 40
workdir = true
limits.scratch = "1MiB"
table = "rows.csv"
cases = 500_000
args = ["{rain}"]
inputs.salt = { template = "salt" }
outputs.x = { type = "i64", length = 1, reduce = "sum" }`
	if err := os.CopyFS(dir, fstest.MapFS{"job.toml": {Data: []byte(text)}, "rows.csv": {Data: rows}, "salt": {Data: []byte("{rain} mm")}}); err != nil {
		t.Fatal(err)
	}
	u, path, export := p.analyst, filepath.Join(dir, "job.toml"), filepath.Join(dir, "job.zip")
	job := u.job("submit", path, "--wait")
	u.run("export", job.ID, "-o", export)
	contains(t, u.run("run", path), job.ResultHash.String())
	contains(t, u.run("replay", export), job.ResultHash.String())
	u.refused("the table has 500000 rows", "job", "extend", job.ID, "--shards", "500001")

	var cached int64
	for _, file := range must(filepath.Glob(filepath.Join(p.Dir, "a1", "cache", "*"))) {
		cached += must(os.Stat(file)).Size()
	}
	if cached == 0 || cached > 3<<20 {
		t.Errorf("a machine has %d bytes of a table of 10 MB", cached)
	}
}
