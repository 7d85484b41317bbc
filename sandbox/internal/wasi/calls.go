package wasi

import "slices"

// ModuleName is the only module that a kernel may import from.
const ModuleName = "wasi_snapshot_preview1"

// MaxParams is the most parameters that a call has.
const MaxParams = 9

// Args holds a call's parameters. An i32 is in the low half, and the high half is undefined.
type Args [MaxParams]uint64

func (a *Args) u32(i int) uint32 { return uint32(a[i]) }

// Call is one function of WASI preview 1.
type Call struct {
	Name string
	// Params has an i for each i32, and an l for each i64.
	Params string
	run    func(*System, *Args) Errno
}

// Returns reports whether the call has a result, which is then an i32.
func (c Call) Returns() bool { return c.Name != "proc_exit" }

// Find returns a call's index in [Calls], or -1.
func Find(name string) int {
	return slices.IndexFunc(Calls, func(c Call) bool { return c.Name == name })
}

// Calls lists all of preview 1. Standard libraries import much that a model
// never calls, so what the sandbox lacks is here too, and says so when called.
var Calls = []Call{
	{"args_get", "ii", func(s *System, a *Args) Errno { return s.putStrings(s.args, a) }},
	{"args_sizes_get", "ii", func(s *System, a *Args) Errno { return s.putSizes(s.args, a) }},
	{"environ_get", "ii", func(s *System, a *Args) Errno { return s.putStrings(s.environ, a) }},
	{"environ_sizes_get", "ii", func(s *System, a *Args) Errno { return s.putSizes(s.environ, a) }},
	{"clock_res_get", "ii", (*System).clockResGet},
	{"clock_time_get", "ili", (*System).clockTimeGet},
	{"poll_oneoff", "iiii", (*System).pollOneoff},
	{"random_get", "ii", (*System).randomGet},
	{"proc_exit", "i", (*System).procExit},
	{"sched_yield", "", func(*System, *Args) Errno { return success }},

	{"fd_advise", "illi", onAny(nothing)},
	{"fd_datasync", "i", onAny(nothing)},
	{"fd_sync", "i", onAny(nothing)},
	{"fd_close", "i", onAny((*System).fdClose)},
	{"fd_fdstat_get", "ii", onAny((*System).fdFdstatGet)},
	{"fd_fdstat_set_flags", "ii", onAny((*System).fdFdstatSetFlags)},
	{"fd_filestat_get", "ii", onAny((*System).fdFilestatGet)},
	{"fd_prestat_get", "ii", onAny((*System).fdPrestatGet)},
	{"fd_prestat_dir_name", "iii", onAny((*System).fdPrestatDirName)},
	{"fd_read", "iiii", onAny((*System).fdRead)},
	{"fd_write", "iiii", onAny((*System).fdWrite)},

	{"fd_pread", "iiili", onFile((*System).fdPread)},
	{"fd_pwrite", "iiili", onFile((*System).fdPwrite)},
	{"fd_seek", "ilii", onFile((*System).fdSeek)},
	{"fd_tell", "ii", onFile((*System).fdTell)},
	{"fd_filestat_set_size", "il", onFile((*System).fdFilestatSetSize)},

	{"fd_readdir", "iiili", either(onFolder((*System).fdReaddir), onFolder((*System).listWorkdir))},
	{"path_open", "iiiiillii", either(onFolder((*System).pathOpen), onFolder((*System).openPath))},
	{"path_filestat_get", "iiiii", either(onFolder((*System).pathFilestatGet), onFolder((*System).statPath))},
	{"path_rename", "iiiiii", either(onFolder((*System).pathRename), onFolder((*System).rename))},
	{"path_unlink_file", "iii", either(onFolder((*System).pathUnlinkFile), onFolder((*System).removeFile))},

	{"fd_allocate", "ill", either(lacking, onFile((*System).fdAllocate))},
	{"fd_fdstat_set_rights", "ill", lacking},
	{"fd_filestat_set_times", "illi", either(lacking, onAny(func(_ *System, _ *descriptor, a *Args) Errno { return setTimes(a.u32(3)) }))},
	{"fd_renumber", "ii", either(lacking, onAny((*System).fdRenumber))},
	{"path_create_directory", "iii", either(lacking, onFolder((*System).makeFolder))},
	{"path_filestat_set_times", "iiiilli", either(lacking, onFolder((*System).setPathTimes))},
	{"path_link", "iiiiiii", lacking},
	{"path_readlink", "iiiiii", either(lacking, onFolder((*System).readLink))},
	{"path_remove_directory", "iii", either(lacking, onFolder((*System).removeFolder))},
	{"path_symlink", "iiiii", lacking},
	{"proc_raise", "i", lacking},
	{"sock_accept", "iii", lacking},
	{"sock_recv", "iiiiii", lacking},
	{"sock_send", "iiiii", lacking},
	{"sock_shutdown", "ii", lacking},
}

// Errno is the result of a call.
type Errno uint32

const (
	success     Errno = 0
	errBadFD    Errno = 8
	errBusy     Errno = 10
	errExists   Errno = 20
	errInvalid  Errno = 28
	errIsDir    Errno = 31
	errTooLong  Errno = 37
	errNoEntry  Errno = 44
	errNotDir   Errno = 54
	errNotEmpty Errno = 55
	errLacking  Errno = 58
	errReadOnly Errno = 69
	errNoSeek   Errno = 70
)

func lacking(*System, *Args) Errno { return errLacking }

// either chooses by whether the job has a working folder.
func either(without, with func(*System, *Args) Errno) func(*System, *Args) Errno {
	return func(s *System, a *Args) Errno {
		if s.root == nil {
			return without(s, a)
		}
		return with(s, a)
	}
}

func nothing(*System, *descriptor, *Args) Errno { return success }

// A descriptorCall is a call whose first parameter is a descriptor.
type descriptorCall func(*System, *descriptor, *Args) Errno

func onAny(call descriptorCall) func(*System, *Args) Errno {
	return func(s *System, a *Args) Errno {
		d := s.descriptor(a.u32(0))
		if d == nil {
			return errBadFD
		}
		return call(s, d, a)
	}
}

func onFile(call descriptorCall) func(*System, *Args) Errno {
	return onKind(regularFile, errNoSeek, call)
}

func onFolder(call descriptorCall) func(*System, *Args) Errno {
	return onKind(directory, errNotDir, call)
}

func onKind(want kind, otherwise Errno, call descriptorCall) func(*System, *Args) Errno {
	return onAny(func(s *System, d *descriptor, a *Args) Errno {
		if d.node.kind == want {
			return call(s, d, a)
		} else if d.node.kind == directory && s.root != nil {
			return errIsDir
		}
		return otherwise
	})
}
