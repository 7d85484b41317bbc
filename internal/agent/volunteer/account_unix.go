//go:build unix

package volunteer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
)

func isAdministrator() bool { return os.Geteuid() == 0 }

func (installation) account() string { return serviceAccount }

func (in installation) program() string {
	if !in.machine {
		return ""
	}
	return filepath.Join("/usr/local/libexec", in.name, "tidepool")
}

func runTool(name string, args ...string) error {
	if output, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return nil
}

func accountIDs() (uid, gid int, err error) {
	account, err := user.Lookup(serviceAccount)
	if err != nil {
		return 0, 0, err
	}
	uid, uidErr := strconv.Atoi(account.Uid)
	gid, gidErr := strconv.Atoi(account.Gid)
	return uid, gid, errors.Join(uidErr, gidErr)
}

// grant gives a home to the service's account, which it makes if need be.
func (installation) grant(h Home) error {
	uid, gid, err := accountIDs()
	if err != nil {
		if err := createAccount(); err != nil {
			return err
		}
		if uid, gid, err = accountIDs(); err != nil {
			return err
		}
	}
	if h.owner() == uid {
		return nil // and root must not touch what that account may have put there
	}
	root, err := os.OpenRoot(string(h))
	if err != nil {
		return err
	}
	defer root.Close()
	err = fs.WalkDir(root.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		return root.Lchown(name, uid, gid)
	})
	if err != nil {
		return err
	}
	return errors.Join(root.Chmod(".", 0o700), root.Chown(".", uid, gid))
}

// owner is -1 if there is no such folder.
func (h Home) owner() int {
	info, err := os.Stat(string(h))
	if err != nil {
		return -1
	}
	return int(info.Sys().(*syscall.Stat_t).Uid)
}

// serviceIDs returns those of the service's account, if we are root and the home is that account's.
func (h Home) serviceIDs() (uid, gid int, ok bool) {
	if !isAdministrator() || h.owner() <= 0 {
		return 0, 0, false
	}
	uid, gid, err := accountIDs()
	return uid, gid, err == nil && uid == h.owner()
}

// asAccount has root act as the service's account, if the home is that account's. The
// service can then read what root writes, and no link that it plants leads root to another file.
func (h Home) asAccount(act func() error) error {
	if uid, gid, ok := h.serviceIDs(); ok {
		ownGroup := os.Getegid()
		defer func() { _, _ = syscall.Seteuid(0), syscall.Setegid(ownGroup) }()
		if err := cmp.Or(syscall.Setgroups(nil), syscall.Setegid(gid), syscall.Seteuid(uid)); err != nil {
			return fmt.Errorf("cannot act as %s: %w", serviceAccount, err)
		}
	}
	return act()
}

// share has nothing to do, since root reads any file.
func (Home) share(string) {}

// Serve is [Home.Run] for the newest version that the home has. Root gives up its rights in a service's home.
func (h Home) Serve(ctx context.Context, options Options) error {
	if uid, gid, ok := h.serviceIDs(); ok {
		if err := cmp.Or(syscall.Setgroups(nil), syscall.Setgid(gid), syscall.Setuid(uid)); err != nil {
			return fmt.Errorf("cannot become %s: %w", serviceAccount, err)
		}
	}
	return h.runNewest(ctx, options, h.owner() < 0 || h.owner() == os.Geteuid())
}

// Detach is for Windows, where no service manager serves a user.
func (Home) Detach() error { return errors.ErrUnsupported }
