package frozen

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// system is the little of WASI that a program uses. It is our own, since the addresses in its
// structures have 64 bits, as testdata/go.patch makes them, so that a memory may pass 4 GiB.
type system struct {
	args, environment []string
	stdin             io.Reader
	stdout, stderr    io.Writer
	folders           [2]string // ours, for folderNames

	files   []*os.File // by descriptor, from firstFile
	started time.Time
}

const firstFolder, firstFile = 3, 5

var folderNames = [...]string{givenFolder, scratchFolder}

// exit is the status with which a program ended itself.
type exit uint32

func (e exit) Error() string { return fmt.Sprint("exit status ", uint32(e)) }

// memory is a program's.
type memory []byte

func (m memory) put32(at, value uint64) { binary.LittleEndian.PutUint32(m[at:], uint32(value)) }
func (m memory) put64(at, value uint64) { binary.LittleEndian.PutUint64(m[at:], value) }
func (m memory) get64(at uint64) uint64 { return binary.LittleEndian.Uint64(m[at:]) }

// buffer returns the bytes of a list of buffers, of which Go always gives one.
func (m memory) buffer(list uint64) []byte { return m[m.get64(list):][:uint32(m.get64(list+8))] }

// WASI's numbers for errors. Any other is one of input or output.
var errorNumbers = []struct {
	err    error
	number uint32
}{
	{nil, 0}, {io.EOF, 0}, {fs.ErrPermission, 2}, {fs.ErrClosed, 8}, {fs.ErrExist, 20}, {syscall.EISDIR, 31},
	{fs.ErrNotExist, 44}, {syscall.ENOSPC, 51}, {errors.ErrUnsupported, 52}, {syscall.ENOTDIR, 54},
}

// host answers a program until it exits, or until ctx ends.
func (s *system) host(ctx context.Context) func(string, []byte, []uint64) (uint32, error) {
	return func(function string, m []byte, a []uint64) (uint32, error) {
		if s.started.IsZero() {
			s.started = time.Now()
		}
		if function == "proc_exit" {
			return 0, exit(uint32(a[0]))
		}
		err := s.call(function, m, a)
		for _, known := range errorNumbers {
			if errors.Is(err, known.err) {
				return known.number, ctx.Err()
			}
		}
		const inputOrOutput = 29
		return inputOrOutput, ctx.Err()
	}
}

func (s *system) close() {
	for _, file := range s.files {
		_ = file.Close() // the program has closed all that it needs
	}
}

// call takes the arguments as WASI orders them. Only addresses, offsets and rights have more than 32 bits that count.
func (s *system) call(function string, m memory, a []uint64) error {
	const clockEventBytes, timeoutOffset = 32, 24
	switch function {
	case "args_sizes_get":
		m.putSizes(s.args, a[0], a[1])
	case "environ_sizes_get":
		m.putSizes(s.environment, a[0], a[1])
	case "args_get":
		m.putTexts(s.args, a[0], a[1])
	case "environ_get":
		m.putTexts(s.environment, a[0], a[1])
	case "clock_time_get":
		m.put64(a[2], uint64(time.Hour+time.Since(s.started))) // Go takes 0 for a broken clock
	case "random_get":
		_, _ = rand.Read(m[a[0]:][:uint32(a[1])]) // which never fails
	case "poll_oneoff": // no file is ever waited for, so this is a sleep
		time.Sleep(time.Duration(m.get64(a[0] + timeoutOffset)))
		clear(m[a[1]:][:clockEventBytes])
		m.put32(a[3], 1)
	case "sched_yield", "fd_fdstat_set_flags":
	case "fd_fdstat_get":
		clear(m[a[1]:][:24])
	case "fd_prestat_get", "fd_prestat_dir_name", "path_open", "path_filestat_get", "path_create_directory":
		return s.callOnFolder(function, m, a)
	case "fd_read", "fd_write", "fd_pread", "fd_filestat_get", "fd_seek", "fd_close":
		return s.callOnFile(function, m, a)
	default:
		return errors.ErrUnsupported
	}
	return nil
}

func (m memory) putSizes(texts []string, countAt, bytesAt uint64) {
	bytes := len(texts)
	for _, text := range texts {
		bytes += len(text)
	}
	m.put32(countAt, uint64(len(texts)))
	m.put32(bytesAt, uint64(bytes))
}

func (m memory) putTexts(texts []string, list, at uint64) {
	for i, text := range texts {
		m.put64(list+8*uint64(i), at)
		at += uint64(copy(m[at:], text+"\x00"))
	}
}

func (s *system) callOnFolder(function string, m memory, a []uint64) error {
	folder := uint32(a[0]) - firstFolder
	if folder >= uint32(len(folderNames)) {
		return fs.ErrClosed
	}
	switch function {
	case "fd_prestat_get":
		m.put64(a[1], uint64(len(folderNames[folder]))<<32)
		return nil
	case "fd_prestat_dir_name":
		copy(m[a[1]:], folderNames[folder])
		return nil
	case "path_create_directory":
		a = append([]uint64{a[0]}, a...) // the others have flags before their path
	}
	name := filepath.FromSlash(string(m[a[2]:][:uint32(a[3])]))
	if !filepath.IsLocal(name) {
		return fs.ErrPermission
	}
	path := filepath.Join(s.folders[folder], name)
	if function == "path_filestat_get" {
		info, err := os.Stat(path)
		return m.putStatus(a[4], info, err)
	}
	flags := os.O_CREATE
	if function == "path_open" {
		flags = openFlags(a[4], a[5])
	}
	switch {
	case flags != os.O_RDONLY && folderNames[folder] != scratchFolder:
		return fs.ErrPermission
	case function == "path_create_directory":
		return os.Mkdir(path, 0o700)
	}
	file, err := os.OpenFile(path, flags, 0o600)
	if err == nil {
		m.put32(a[8], uint64(firstFile+len(s.files)))
		s.files = append(s.files, file)
	}
	return err
}

func openFlags(wanted, rights uint64) (flags int) {
	const writeRight = 1 << 6
	for bit, flag := range []int{os.O_CREATE, 0, os.O_EXCL, os.O_TRUNC} {
		if wanted>>bit&1 != 0 {
			flags |= flag
		}
	}
	if rights&writeRight != 0 {
		flags |= os.O_RDWR
	}
	return flags
}

func (m memory) putStatus(at uint64, info fs.FileInfo, err error) error {
	const statusBytes, kindOffset, sizeOffset, modifiedOffset, folder, plainFile = 64, 16, 32, 48, 3, 4
	if err != nil {
		return err
	}
	clear(m[at:][:statusBytes])
	if m[at+kindOffset] = plainFile; info.IsDir() {
		m[at+kindOffset] = folder
	}
	m.put64(at+sizeOffset, uint64(info.Size()))
	m.put64(at+modifiedOffset, uint64(info.ModTime().UnixNano()))
	return nil
}

func (s *system) callOnFile(function string, m memory, a []uint64) (err error) {
	var file *os.File // whose methods refuse nil
	descriptor := uint32(a[0])
	if descriptor-firstFile < uint32(len(s.files)) {
		file = s.files[descriptor-firstFile]
	}
	var done int
	switch function {
	case "fd_close":
		return file.Close()
	case "fd_filestat_get":
		info, err := file.Stat()
		return m.putStatus(a[1], info, err)
	case "fd_seek":
		offset, err := file.Seek(int64(a[1]), int(uint32(a[2])))
		m.put64(a[3], uint64(offset))
		return err
	case "fd_pread":
		done, err = file.ReadAt(m.buffer(a[1]), int64(a[3]))
	case "fd_read":
		done, err = []io.Reader{s.stdin, file}[min(descriptor, 1)].Read(m.buffer(a[1]))
	case "fd_write":
		done, err = []io.Writer{file, s.stdout, s.stderr, file}[min(descriptor, 3)].Write(m.buffer(a[1]))
	}
	m.put32(a[len(a)-1], uint64(done))
	return err
}
