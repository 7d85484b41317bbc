// Package tidepool_test holds the repository to the layout that docs/architecture.md describes.
package tidepool_test

import (
	"go/ast"
	"go/types"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

const module = "github.com/tidepool-compute/tidepool/"

// deciding is all that a replay needs.
var deciding = []string{"contract", "inputs", "reduce", "sandbox", "compute", "bundle", "jobfile", "replay"}

// plumbing imports nothing else of Tidepool, so any package may import it.
var plumbing = []string{"internal/atomicfile", "internal/csvtable", "internal/folderid", "internal/heap", "internal/keyvalue", "internal/loopback", "internal/memo", "internal/opinion", "internal/pagecache", "internal/peer", "internal/prefetch", "internal/priority", "internal/race", "internal/resident", "internal/socket", "internal/syspath", "internal/terms", "internal/tier", "internal/timeline", "internal/tomltext", "internal/wait", "internal/web/folder", "internal/ziplayout"}

func TestImportsPointOneWay(t *testing.T) {
	may := map[string][]string{
		"contract":             {},
		"kernel":               {},
		"client":               append([]string{"internal/pki"}, deciding...),
		"sheet":                append([]string{"client", "kernel/bins"}, deciding...),
		"models/flood":         append([]string{"client", "kernel"}, deciding...),
		"internal/pool/quorum": {},
		"internal/pool/share":  {},
		"internal/pool/panel":  {},
		"internal/pool/room":   {"contract", "reduce", "internal/pool/schema"},
		"internal/pool/draw":   {"reduce"},
		"internal/pool/ledger": {"contract", "reduce", "internal/pool/schema", "internal/pool/quorum", "internal/pool/draw", "internal/pool/room"},
		"internal/pool":        {"contract", "reduce"},
		"internal/objects":     {"contract"},
		"internal/replica":     {},
		"internal/keeper":      {"contract", "reduce", "bundle", "internal/objects", "internal/pool", "internal/replica", "internal/wire"},
		"internal/coordinator": {"contract", "inputs", "reduce", "bundle", "internal/keeper", "internal/objects", "internal/pool", "internal/replica", "internal/wire"},
		"internal/gateway":     {"contract", "inputs", "reduce", "internal/cacheusers", "internal/pki", "internal/wire"},
		"internal/cacheusers":  {"contract"},
		"internal/agent":       append([]string{"internal/cacheusers", "internal/pki", "internal/wire"}, deciding...),
	}
	for i, name := range deciding {
		may[name] = deciding[:i]
	}
	for _, name := range plumbing {
		may[name] = nil
	}
	for tree, allowed := range may {
		for _, pkg := range load(t, packages.NeedImports, "./"+tree+"/...") {
			for path := range pkg.Imports {
				if strings.HasPrefix(path, module) && !within(path, tree) && !within(path, plumbing...) && !within(path, allowed...) {
					t.Errorf("%s imports %s", pkg.PkgPath, path)
				}
			}
		}
	}
}

func TestProductHoldsNoLabCode(t *testing.T) {
	for _, pkg := range load(t, packages.NeedImports, "./...") {
		if within(pkg.PkgPath, "internal/lab", "cmd/tidelab") {
			continue
		}
		for path := range pkg.Imports {
			if within(path, "internal/lab", "internal/exporttest") {
				t.Errorf("%s imports %s", pkg.PkgPath, path)
			}
		}
	}
}

func TestReplayNeedsNoNetwork(t *testing.T) {
	for pkg := range packages.Postorder(load(t, packages.NeedImports|packages.NeedDeps, "./replay")) {
		if pkg.PkgPath == "net/http" || pkg.PkgPath == "crypto/tls" {
			t.Errorf("package replay depends on %s", pkg.PkgPath)
		}
	}
}

func TestADesktopGetsOnlyTheAgent(t *testing.T) {
	for pkg := range packages.Postorder(load(t, packages.NeedImports|packages.NeedDeps, "./cmd/tidepool-agent")) {
		if within(pkg.PkgPath, "client", "models", "internal/pool", "internal/replica", "internal/gateway", "internal/objects") {
			t.Errorf("the program for desktops depends on %s", pkg.PkgPath)
		}
	}
}

func TestPublicPackagesExposeNoInternalTypes(t *testing.T) {
	for _, pkg := range load(t, packages.NeedTypes, "./client", "./kernel", "./sheet") {
		for _, name := range pkg.Types.Scope().Names() {
			for _, object := range exposedBy(pkg.Types.Scope().Lookup(name)) {
				if text := types.TypeString(types.Unalias(object.Type()), nil); strings.Contains(text, module+"internal/") {
					t.Errorf("%s.%s exposes %s", pkg.Name, name, text)
				}
			}
		}
	}
}

// exposedBy returns an exported object, with its exported fields and methods if it is a type.
func exposedBy(object types.Object) []types.Object {
	if !object.Exported() {
		return nil
	}
	all := []types.Object{object}
	if _, isType := object.(*types.TypeName); isType {
		for method := range types.NewMethodSet(types.NewPointer(object.Type())).Methods() {
			all = append(all, method.Obj())
		}
		if record, ok := object.Type().Underlying().(*types.Struct); ok {
			for field := range record.Fields() {
				all = append(all, field)
			}
		}
	}
	return slices.DeleteFunc(all, func(o types.Object) bool { return !o.Exported() })
}

func TestRulesArePure(t *testing.T) {
	for _, rules := range load(t, packages.NeedImports|packages.NeedSyntax|packages.NeedTypes|packages.NeedTypesInfo, "./internal/pool/...") {
		if !within(rules.PkgPath, "internal/pool/schema") {
			checkPurity(t, rules)
		}
	}
}

func checkPurity(t *testing.T, rules *packages.Package) {
	pure := []string{
		"bytes", "cmp", "container/heap", "crypto/aes", "crypto/cipher", "crypto/ed25519", "crypto/sha256", "encoding/binary", "errors", "fmt",
		"iter", "maps", "math", "math/bits", "math/rand/v2", "slices", "sort", "strconv", "strings", "time",
		"github.com/RaduBerinde/btreemap", // an ordered map
	}
	// Of these packages' functions, only the listed ones leave the world alone.
	pureFunctions := map[string][]string{
		"fmt":          {"Errorf", "Sprint", "Sprintf", "Appendf"},
		"math/rand/v2": {"New", "NewChaCha8", "NewPCG"},
		"time":         {"Unix"},
	}
	for path := range rules.Imports {
		if !within(path, "contract", "reduce", "internal/keyvalue", "internal/pool", "internal/prefetch", "internal/resident", "internal/timeline") && !slices.Contains(pure, path) {
			t.Errorf("the rules import %s", path)
		}
	}
	for name, object := range rules.TypesInfo.Uses {
		if f, ok := object.(*types.Func); ok && f.Signature().Recv() == nil {
			if allowed, limited := pureFunctions[f.Pkg().Path()]; limited && !slices.Contains(allowed, f.Name()) {
				t.Errorf("%v: the rules use %s", rules.Fset.Position(name.Pos()), f.FullName())
			}
		}
	}
	for _, file := range rules.Syntax {
		for node := range ast.Preorder(file) {
			switch node.(type) {
			case *ast.GoStmt, *ast.ChanType:
				t.Errorf("%v: the rules use a goroutine or a channel", rules.Fset.Position(node.Pos()))
			}
		}
	}
}

func load(t *testing.T, mode packages.LoadMode, patterns ...string) []*packages.Package {
	t.Helper()
	loaded, err := packages.Load(&packages.Config{Mode: mode | packages.NeedName | packages.NeedFiles}, patterns...)
	if err != nil || len(loaded) == 0 || packages.PrintErrors(loaded) > 0 {
		t.Fatalf("cannot load %v: %v", patterns, err)
	}
	for _, pkg := range loaded {
		// Another process read the sources, so go test would not know that its cached result depends on them.
		if _, err := os.ReadDir(pkg.Dir); err != nil {
			t.Fatal(err)
		}
	}
	return loaded
}

// within reports whether an import path is in one of this module's trees.
func within(path string, trees ...string) bool {
	return slices.ContainsFunc(trees, func(tree string) bool { return strings.HasPrefix(path+"/", module+tree+"/") })
}
