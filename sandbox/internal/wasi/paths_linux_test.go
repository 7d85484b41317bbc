package wasi

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
)

var fromLinux = map[error]Errno{
	nil: success, syscall.EBUSY: errBusy, syscall.EEXIST: errExists, syscall.EINVAL: errInvalid, syscall.EISDIR: errIsDir,
	syscall.ENOENT: errNoEntry, syscall.ENOTDIR: errNotDir, syscall.ENOTEMPTY: errNotEmpty,
}

// randomPath never leads above where it starts.
func randomPath(random *rand.Rand) string {
	names, depth := []string{"."}, 0
	for range 1 + random.IntN(3) {
		name := []string{"a", "a", "b", "b", "c", "c", ".", "..", ""}[random.IntN(9)]
		if name == ".." && depth == 0 {
			continue
		}
		names, depth = append(names, name), depth+map[string]int{"a": 1, "b": 1, "c": 1, "..": -1}[name]
	}
	return strings.Join(names, "/")
}

func TestPathsInAWorkingFolderWorkAsOnLinux(t *testing.T) {
	for seed := range uint64(40) {
		g, dir, random := newWorkdirGuest(t), t.TempDir(), rand.New(rand.NewPCG(seed, 0))
		for step := range 300 {
			first, second, call := randomPath(random), randomPath(random), random.IntN(7)
			var got Errno
			var want error
			switch call {
			case 0, 1:
				got, want = g.call("path_create_directory", out, path, g.path(path, first)), syscall.Mkdir(dir+"/"+first, 0o700)
			case 2:
				got, want = g.call("path_remove_directory", out, path, g.path(path, first)), syscall.Rmdir(dir+"/"+first)
			case 3:
				got, want = g.unlink(out, first), syscall.Unlink(dir+"/"+first)
			case 4:
				got, want = g.rename(first, second), syscall.Rename(dir+"/"+first, dir+"/"+second)
			default:
				how, fd := random.IntN(4), 0
				got = g.tryOpen(out, first, []uint64{0, openCreate, openCreate | openExclusive, openTruncate}[how], readWrite)
				fd, want = syscall.Open(dir+"/"+first, syscall.O_RDWR|[]int{0, syscall.O_CREAT, syscall.O_CREAT | syscall.O_EXCL, syscall.O_TRUNC}[how], 0o600)
				if want == nil {
					g.write(g.result(), fmt.Sprint(300-step))
					_, _ = syscall.Write(fd, fmt.Append(nil, 300-step))
					_ = syscall.Close(fd)
				}
			}
			// A call with two faults, as of a rename's two paths, may name either.
			twoFaults := want != nil && (call == 4 && (got == errNoEntry || got == errNotDir) || strings.HasSuffix(first, "/") && (got == errNotDir || got == errExists))
			if errno, known := fromLinux[want]; !known || got != errno && !twoFaults {
				t.Fatalf("seed %d, step %d: call %d on %q and %q gave %d, and on Linux %v", seed, step, call, first, second, got, want)
			}
		}
		got, want := map[string]string{}, map[string]string{}
		g.ShowFiles(func(name string, data []byte) { got[name] = string(data) })
		_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error {
			if data, err := os.ReadFile(dir + "/" + name); err == nil {
				want[name] = string(data)
			}
			return nil
		})
		g.is(got, want)
	}
}
