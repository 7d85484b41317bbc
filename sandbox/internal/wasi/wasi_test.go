package wasi

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidepool-compute/tidepool/contract"
)

// Where a guest keeps things.
const result, vector, path, buffer = 0, 64, 128, 1024

const in, out, readWrite, create, truncate = 3, 4, rightRead | rightWrite, 1, 8

// A guest makes calls as a kernel would.
type guest struct {
	*testing.T
	*System
	memory []byte
}

func readAlphabet(_ int, p []byte, offset uint64) error {
	copy(p, "abcdefghijklmnopqrstuvwxyz"[offset:])
	return nil
}

func newGuest(t *testing.T) guest {
	c := &contract.Contract{Seed: "1", Args: []string{"é", ""}, Inputs: []contract.Input{{Name: "a", Size: 6}, {Name: "b"}}}
	g := guest{t, New(c, NewIn(c, nil), readAlphabet), make([]byte, 1<<16)}
	g.Start(5)
	return g
}

func (g guest) call(name string, values ...uint64) Errno {
	var args Args
	copy(args[:], values)
	errno, _ := g.Call(Find(name), g.memory, &args)
	return errno
}

func (g guest) result() uint64 { return uint64(le.Uint32(g.memory[result:])) }

func (g guest) path(at int, name string) uint64 { return uint64(copy(g.memory[at:], name)) }

func (g guest) tryOpen(folder uint64, name string, flags, rights uint64) Errno {
	return g.call("path_open", folder, 0, path, g.path(path, name), flags, rights, 0, 0, result)
}

func (g guest) open(folder uint64, name string, flags, rights uint64) uint64 {
	g.is(g.tryOpen(folder, name, flags, rights), success)
	return g.result()
}

func (g guest) write(fd uint64, text string) Errno {
	le.PutUint64(g.memory[vector:], buffer|g.path(buffer, text)<<32)
	return g.call("fd_write", fd, vector, 1, result)
}

func (g guest) read(fd, size uint64) string {
	le.PutUint64(g.memory[vector:], buffer|size<<32)
	g.is(g.call("fd_read", fd, vector, 1, result), success)
	return string(g.memory[buffer:][:g.result()])
}

func (g guest) rename(from, to string) Errno {
	return g.call("path_rename", out, path, g.path(path, from), out, buffer, g.path(buffer, to))
}

func (g guest) unlink(folder uint64, name string) Errno {
	return g.call("path_unlink_file", folder, path, g.path(path, name))
}

func (g guest) file(name string) string {
	if data, ok := g.Output(name); ok {
		return string(data)
	}
	return "absent"
}

func (g guest) is(got, want any) {
	g.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		g.Errorf("got %q, want %q", fmt.Sprint(got), fmt.Sprint(want))
	}
}

func (g guest) failed(want string) {
	g.Helper()
	failure, _ := g.Ended()
	g.is(failure, want)
}

func TestArguments(t *testing.T) {
	g := newGuest(t)
	g.call("args_sizes_get", 0, 4)
	g.call("args_get", 8, 20)
	g.is(string(g.memory[:31]), "\x03\x00\x00\x00\x0b\x00\x00\x00\x14\x00\x00\x00\x1b\x00\x00\x00\x1e\x00\x00\x00kernel\x00é\x00\x00")
}

func TestRandomBytesAreOneStream(t *testing.T) {
	g := newGuest(t)
	g.call("random_get", 0, 5)
	g.call("random_get", 5, 59)
	seed := g.contract.ShardSeed(5)
	for n := range 2 {
		g.is([32]byte(g.memory[32*n:]), sha256.Sum256(slices.Concat([]byte("tidepool/1/random/"), seed[:], []byte{7: byte(n)})))
	}
}

func TestSleepMovesTheClockToTheEarliestTime(t *testing.T) {
	g := newGuest(t)
	now := func() uint64 {
		g.call("clock_time_get", 1, 0, result)
		return le.Uint64(g.memory[result:])
	}
	sleep := func(absolute uint64, timeouts ...uint64) (first uint64) {
		for i, timeout := range timeouts {
			g.put64(uint32(buffer+48*i), uint64(i), 0, 0, timeout, 0, absolute)
		}
		g.is(g.call("poll_oneoff", buffer, path, uint64(len(timeouts)), result), success)
		g.is(g.result(), 1)
		return le.Uint64(g.memory[path:])
	}
	g.is(now(), 1000)
	g.is(sleep(0, 9000, 5000), 1)
	g.is(now(), 7000)
	sleep(1, 10)
	g.is(now(), 8000)
	sleep(0, math.MaxUint64)
	g.is(now(), math.MaxInt64)
}

func TestOpening(t *testing.T) {
	const folder, exclusive = 2, 4
	g := newGuest(t)
	g.open(out, "old", create, 0)
	for _, c := range []struct {
		folder        uint64
		name          string
		flags, rights uint64
		want          Errno
	}{
		{in, "././a", 0, rightRead, success},
		{in, ".", folder, readWrite, success},
		{in, "c", 0, rightRead, errNoEntry},
		{in, "../out/old", 0, rightRead, errNoEntry},
		{in, "/etc/passwd", 0, rightRead, errNoEntry},
		{in, "a", 0, readWrite, errReadOnly},
		{in, "a", truncate, rightRead, errReadOnly},
		{in, "c", create, rightRead, errReadOnly},
		{in, "a", folder, rightRead, errNotDir},
		{out, "..", create, readWrite, errNoEntry},
		{out, ".", create, readWrite, errIsDir},
		{out, "old", create | exclusive, readWrite, errExists},
		{out, strings.Repeat("n", 256), create, readWrite, errTooLong},
		{1, "a", 0, rightRead, errNotDir},
		{99, "a", 0, rightRead, errBadFD},
	} {
		if got := g.tryOpen(c.folder, c.name, c.flags, c.rights); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestReadingAndWriting(t *testing.T) {
	g := newGuest(t)
	g.is(g.read(0, 10), "")
	input := g.open(in, "a", 0, rightRead)
	g.is(g.read(input, 4)+"|"+g.read(input, 4)+"|"+g.read(input, 4), "abcd|ef|")
	g.is(g.write(input, "x"), errBadFD)
	g.is(g.call("fd_seek", input, -7&math.MaxUint64, 2, result), errInvalid)

	fd := g.open(out, "f", create, readWrite)
	g.write(fd, "secret")
	g.call("fd_filestat_set_size", fd, 4)
	g.write(fd, "!")
	g.is(g.file("f"), "secr\x00\x00!")
	g.call("fd_seek", fd, 0, 0, result)
	g.call("fd_fdstat_set_flags", fd, flagAppend)
	g.write(fd, "?")
	g.call("fd_pwrite", fd, vector, 1, 1, result)
	g.is(g.file("f"), "s?cr\x00\x00!?")
	g.call("fd_pread", fd, vector, 1, 2, result)
	g.is(string(g.memory[buffer]), "c")
	g.call("fd_tell", fd, result)
	g.is(g.result(), 8)

	g.call("fd_close", input)
	g.is(g.open(out, "f", truncate, readWrite), input)
	g.is(g.file("f"), "")
}

func TestRenamingAndListing(t *testing.T) {
	g := newGuest(t)
	for _, name := range []string{"z", "B", "a", "gone"} {
		g.write(g.open(out, name, create, readWrite), name)
	}
	g.is(g.rename("z", "a"), success)
	g.is(g.rename("a", "a"), success)
	g.is(g.rename("z", "y"), errNoEntry)
	g.is(g.unlink(out, "gone"), success)
	g.is(g.unlink(in, "a"), errReadOnly)
	g.is(g.file("a")+" "+g.file("z")+" "+g.file("gone"), "z absent absent")

	g.call("fd_readdir", out, buffer, 100, 0, result)
	g.is(g.memory[buffer:][:g.result()], []byte{0: 1, 8: 6, 16: 1, 20: 4, 24: 'B', 25: 2, 33: 5, 41: 1, 45: 4, 49: 'a'})
	g.call("fd_readdir", out, buffer, 10, 1, result)
	g.is(g.memory[buffer:][:g.result()], []byte{0: 2, 8: 5, 9: 0})
}

func TestPassingALimitFailsTheShard(t *testing.T) {
	g := newGuest(t)
	for i := range MaxOutFiles {
		g.call("fd_close", g.open(out, fmt.Sprint(i), create, 0))
	}
	g.rename("0", "renamed")
	g.failed("")
	g.tryOpen(out, "one more", create, 0)
	g.failed("passed the limit of 1024 files in /out")

	g.Start(0)
	for g.open(in, "a", 0, 0) < MaxDescriptors-1 {
		g.failed("")
	}
	g.tryOpen(in, "a", 0, 0)
	g.failed("passed the limit of 1024 open files")

	g.Start(0)
	fd := g.open(out, "f", create, readWrite)
	g.call("fd_seek", fd, math.MaxInt64, 0, result)
	g.write(fd, "x")
	g.failed("passed the limit of 256 MiB in /out")

	for closed, want := range map[bool]string{true: "", false: "passed the limit of 256 MiB in /out"} {
		g.Start(0)
		fd := g.open(out, "hidden", create, readWrite)
		g.call("fd_filestat_set_size", fd, MaxOutBytes)
		g.unlink(out, "hidden")
		if closed {
			g.call("fd_close", fd)
		}
		g.write(g.open(out, "f", create, readWrite), "x")
		g.failed(want)
	}
}

func TestTheLogKeepsItsEnd(t *testing.T) {
	g := newGuest(t)
	var all []byte
	for i := range 2000 {
		line := strings.Repeat(fmt.Sprint(i), 1+i%700*i%9000)
		g.write(1+uint64(i%2), line)
		all = append(all, line...)
		if !bytes.Equal(g.Log(), tail(all)) || len(g.log) > 3*LogBytes {
			t.Fatalf("after %d writes the log holds %d bytes, or the wrong ones", i+1, len(g.log))
		}
	}
}

// Whatever a kernel asks, the host must not panic, change an input or lose count of /out.
func TestRandomCalls(t *testing.T) {
	g, random := newGuest(t), rand.New(rand.NewPCG(1, 2))
	values := []uint64{0, 1, 1, 2, 3, 4, 4, 5, 6, 8, 9, readWrite, 1 << 16, 1<<16 - 1, math.MaxUint32, math.MaxInt64, math.MaxUint64}
	for i := range 300_000 {
		if i%500 == 0 {
			g.Start(0)
			g.open(in, "a", 0, rightRead)
			g.open(out, "a", create, readWrite)
		}
		var args Args
		for j := range args {
			args[j] = values[random.IntN(len(values))]
		}
		copy(g.memory, "a\x00\x00\x00\x03\x00\x00\x00b\x00\x00\x00\x09")
		g.Call(random.IntN(len(Calls)), g.memory, &args)

		held := map[*node]bool{}
		for _, n := range g.out.entries {
			held[n] = true
		}
		for _, d := range g.descriptors {
			held[d.node] = d.node != nil && d.node.writable
		}
		var size uint64
		for n, counts := range held {
			if counts {
				size += n.data.size()
			}
		}
		if size != g.outBytes || len(g.in.root.entries) != 2 || g.in.root.entries[0].size() != 6 || console.size() > 0 {
			t.Fatalf("call %d broke the file system", i)
		}
	}
}
