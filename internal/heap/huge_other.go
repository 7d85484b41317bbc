//go:build !linux

package heap

import "context"

// KeepInHugePages does something only on Linux.
func KeepInHugePages(context.Context) {}
