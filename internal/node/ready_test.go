package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestARestoredCoordinatorIsNotReadyUntilItServes(t *testing.T) {
	p := newPool(t, 3, "c1", "c2", "c3", "g1")
	p.start("c1", "c2", "c3", "g1")
	p.awaitReady("c1", "c2", "c3", "g1")
	must(p.operator(0).Diagnose(t.Context()))
	p.stop("c1", "c2", "c3")
	survivor := filepath.Join(p.dir, "survivor")
	p.check(errors.Join(os.Rename(p.config("c1").Data, survivor), os.RemoveAll(p.config("c2").Data), os.RemoveAll(p.config("c3").Data)))
	p.check(p.restore("c1", survivor))

	p.start("c1")
	p.says("c1", "restored from a backup")
	p.start("c2", "c3")
	p.check(p.recover("c1"))
	p.awaitReady("c1", "c2", "c3", "g1")
}
