package folderid

import (
	"crypto/sha256"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Machine returns a text that differs between the machines on which a folder and its clones can be.
// It is empty for a shared folder, which has many machines, and in a container, which has a new name in every run.
func Machine(folder string) string {
	const hostsOwnNames = "uts:[4026531838]" // the kernel gives its first namespace a fixed number
	if names, _ := os.Readlink("/proc/self/ns/uts"); names != hostsOwnNames || !isOnOwnDisk(folder) {
		return ""
	}
	name, _ := os.Hostname()
	installation, _ := os.ReadFile("/etc/machine-id") // which is not meant to be shown
	return fmt.Sprintf("%.12x", sha256.Sum256(fmt.Appendf(nil, "tidepool %s %s", name, installation)))
}

// isOnOwnDisk reports whether a folder's file system is of a kind that only one machine mounts at a time, as one device.
func isOnOwnDisk(folder string) bool {
	const zfsMagic = 0x2fc12fc1
	kinds := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, zfsMagic}
	var stat unix.Statfs_t
	return unix.Statfs(folder, &stat) == nil && slices.Contains(kinds, uint32(stat.Type))
}
