// Package syspath gives a user's path the meaning that the system gives it.
//
// Package filepath cancels ".." against the name before it. If that name is a link, the system goes to the
// parent of its target instead, so the two find different files.
package syspath

import (
	"cmp"
	"path/filepath"
	"slices"
	"strings"
)

// Beside returns what a path means that is written in a file, and is relative to that file's folder.
func Beside(file, path string) string {
	if filepath.IsAbs(path) {
		return Clean(path)
	}
	folder, _ := filepath.Split(file)
	return Clean(cmp.Or(folder+path, "."))
}

// Clean is [filepath.Clean], but follows the links that come before a "..". Package filepath cannot
// change what its result names. A path that is empty, or leads nowhere before its last "..", is returned as it is.
func Clean(path string) string {
	if path == "" {
		return path
	}
	names := strings.Split(filepath.ToSlash(path), "/")
	for i, name := range slices.Backward(names) {
		if name != ".." {
			continue
		}
		parent, err := filepath.EvalSymlinks(filepath.FromSlash(strings.Join(names[:i+1], "/")))
		if err != nil {
			return path
		}
		return filepath.Join(parent, filepath.Join(names[i+1:]...))
	}
	return filepath.Clean(path)
}
