package volunteer

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/client"
	"github.com/tidepool-compute/tidepool/internal/lab/pooltest"
	"github.com/tidepool-compute/tidepool/internal/pki"
	"github.com/tidepool-compute/tidepool/internal/tier"
	"github.com/tidepool-compute/tidepool/jobfile"
)

// costlyJob has a kernel that takes about 650 MiB to compile, but little time: the compiler
// follows many locals through as many branches, and then finds that none needs a register.
func costlyJob(t *testing.T) string {
	const locals = 4000
	var sets, gets strings.Builder
	for i := range locals {
		fmt.Fprintf(&sets, "(local.set %d (i32.load offset=%d (i32.const 0)))", i, 4*i)
		fmt.Fprintf(&gets, "(drop (local.get %d))", i)
	}
	branches := strings.Repeat("(if (i32.const 0) (then nop) (else nop))", locals)
	path := filepath.Join(t.TempDir(), "job.toml")
	assemble := exec.Command("wat2wasm", "-", "-o", filepath.Join(filepath.Dir(path), "kernel.wasm"))
	assemble.Stdin = strings.NewReader(fmt.Sprintf(`(module (memory (export "memory") 1) (func (export "_start") (local%s) %s %s %s))`,
		strings.Repeat(" i32", locals), &sets, branches, &gets))
	if err := assemble.Run(); err != nil {
		t.Skip("this needs wat2wasm: ", err)
	}
	const job = "kernel = 'kernel.wasm'\nseed = 1\nshards = 20\nlimits.memory = '64MiB'\noutputs.v = {type = 'i64', length = 1, reduce = 'sum'}"
	if err := os.WriteFile(path, []byte(job), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAJobThatNoAgentHasTheMemoryToCompileSaysSoAndSoDoThey(t *testing.T) {
	tier.Long(t)
	v, homes := newVillage(t, 0), []Home{Home(t.TempDir()), Home(t.TempDir()), Home(t.TempDir())}
	for i, home := range homes {
		// At the usual low priority, a compiler gets almost no processor time while other tests run.
		must(home.Join(t.Context(), must(pki.ParseInvite(v.invite(fmt.Sprint("owner", i)).Word)), func(s *Settings) error {
			s.BusyPercent, s.MainsOnly, s.LowPriority = 0, false, false
			return nil
		}))
		v.do(home, "agent", "set", "--memory", "128MiB")
		v.start(home, nil, "agent")
	}
	id := must(v.analyst.Submit(t.Context(), must(jobfile.Load(costlyJob(t))), client.SubmitOptions{})).ID
	pooltest.Eventually(t, "the job said why it waits", func() bool {
		return strings.Contains(must(v.analyst.Status(t.Context(), id)).Waiting, "too little to compile its kernel")
	})
	awaitStatus(t, homes[0], Troubled, "compiling its kernel takes over 256 MiB")

	for _, home := range homes {
		v.do(home, "agent", "set", "--memory", "2GiB")
	}
	pooltest.Eventually(t, "the job ended", func() bool { return must(v.analyst.Status(t.Context(), id)).State == client.Failed })
	if failure := must(v.analyst.Status(t.Context(), id)).Failure; strings.Contains(failure, "owners") {
		t.Errorf("once it has been compiled, it should fail for its own reason, and not because agents gave up: %s", failure)
	}
}
