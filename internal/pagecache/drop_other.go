//go:build !linux

package pagecache

import "github.com/cockroachdb/pebble/v2/vfs"

// Drop does nothing, since only Linux can drop a file from its cache.
func Drop(vfs.FS, string) {}
