package portable

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/internal/tier"
)

// onTheHost is the packages whose results reach a study's contracts or figures without passing through the sandbox.
var onTheHost = []string{"", "/crs", "/grid", "/hydro", "/layer", "/ord", "/portable", "/report", "/study", "/subgrid", "/table"}

var (
	fused = regexp.MustCompile(`\((\S+\.go:\d+)\)\s+FN?M(?:ADD|SUB)[DS]\b`)
	// inTheKernel finds the functions in those of hydro's files that only the kernel runs.
	inTheKernel = regexp.MustCompile(`\(\S+/hydro/(?:bands|breach|culvert|edges|flood|links|pace|rain|rise|series|survey|watch)\.go:\d+\)(?:\tTEXT.*(?:\n\t.*)*)?`)
	// inexact finds the functions of package math that are not defined to the last bit.
	inexact = regexp.MustCompile(`\((\S+\.go:\d+)\)\s+CALL\s+math\.(?:arch)?(?i:exp|log|pow\b|sin|cos|tan|asin|acos|atan|hypot|cbrt|gamma|lgamma|erf)`)
)

func TestNothingOnTheHostDependsOnTheProcessor(t *testing.T) {
	tier.Long(t)
	if testing.Short() {
		t.Skip("it compiles for arm64")
	}
	args := []string{"build", "-gcflags=-S"}
	for _, name := range onTheHost {
		args = append(args, "github.com/tidepool-compute/tidepool/models/flood"+name)
	}
	build := exec.Command("go", args...)
	build.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	assembly, err := build.CombinedOutput()
	if err != nil || !strings.Contains(string(assembly), "FMULD") {
		t.Fatalf("%v: %.1000s", err, assembly)
	}
	assembly = inTheKernel.ReplaceAll(assembly, nil)
	for _, match := range fused.FindAllSubmatch(assembly, -1) {
		t.Errorf("%s: arm64 fuses a product into a sum; wrap the product in float64()", match[1])
	}
	for _, match := range inexact.FindAllSubmatch(assembly, -1) {
		t.Errorf("%s: this function of package math differs between processors; use package portable", match[1])
	}
}
