package wasi

import (
	"fmt"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
)

const root = 5

func newWorkdirGuest(t *testing.T) guest {
	c := &contract.Contract{ScratchBytes: 1000, Inputs: []contract.Input{{Name: "a", Size: 6}, {Name: "large", Size: 1001}}}
	g := guest{t, New(c, NewIn(c, nil), readAlphabet), make([]byte, 1<<16)}
	g.Start(0)
	return g
}

func TestAnInputsCopyIsTheShardsOwn(t *testing.T) {
	g := newWorkdirGuest(t)
	for range 2 {
		g.write(g.open(root, "a", 0, readWrite), "AB")
		g.is(g.read(g.open(in, "..//a", 0, rightRead), 9), "ABcdef")
		g.is(g.read(g.open(root, "in/a", 0, rightRead), 9), "abcdef")
		g.is(g.tryOpen(root, "in/a", 0, readWrite), errReadOnly)
		g.is(g.unlink(root, "large"), success)
		g.Start(1)
		g.is(g.rename("../a", "moved"), success)
		g.is(g.file("moved"), "abcdef")
		g.Start(2)
	}
	g.tryOpen(root, "large", 0, readWrite)
	g.failed("passed the limit of 1000 bytes of scratch space")
}

func TestAnEmptyNameOpensNothing(t *testing.T) {
	g := newWorkdirGuest(t)
	g.is(g.tryOpen(root, "", 0, rightRead), errNoEntry)
	g.is(g.tryOpen(root, ".", 0, rightRead), errNoEntry)
	g.is(g.tryOpen(root, ".", openFolder, rightRead), success)
}

func TestFilesCanBeRemovedAsTheyAreListed(t *testing.T) {
	g := newWorkdirGuest(t)
	for i := range 10 {
		g.open(out, fmt.Sprint(i), create, readWrite)
	}
	for cookie := uint64(2); g.call("fd_readdir", out, buffer, 30, cookie, result) == success && g.result() > 0; cookie++ {
		g.is(g.unlink(out, string(g.memory[buffer+24])), success)
	}
	g.is(len(g.out.entries), 0)
}

func TestNewNamesAreBounded(t *testing.T) {
	g := newWorkdirGuest(t)
	for i := range MaxNewNames + 1 {
		g.failed("")
		g.call("path_create_directory", root, path, g.path(path, fmt.Sprintf("tmp/%05d", i)))
	}
	g.failed("passed the limit of 16384 new files and folders")
}
