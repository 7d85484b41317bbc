// Package syspath gives a user's path the meaning that the system gives it.
//
// Package filepath cancels ".." against the name before it. If that name is a link, the system goes to the
// parent of its target instead, so the two find different files.
package syspath

import (
	"cmp"
	"os"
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

// Holds reports whether a path leads to somewhere in or below a folder, once all links in both are followed.
func Holds(folder, path string) bool {
	folder, badFolder := resolve(folder)
	path, badPath := resolve(path)
	within, err := filepath.Rel(folder, path)
	return badFolder == nil && badPath == nil && err == nil && filepath.IsLocal(within)
}

func resolve(path string) (string, error) {
	if !filepath.IsAbs(path) {
		current, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = current + string(filepath.Separator) + path // uncleaned, since the current folder may be a link
	}
	return filepath.EvalSymlinks(path)
}
