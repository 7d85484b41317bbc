// Package folderid tells a folder from its copies, by what the file system knows and no copy takes along.
//
// [Of] returns a text that is the same for as long as a folder stays on its file system, under whatever name, and differs
// for every copy. [WrittenAt] returns when a file was last written or copied, which no program can set.
//
// A clone of a whole disk has the very same identities. Only where it is mounted can show it: see [Machine] and [AreApart].
package folderid

import (
	"os"
	"time"
)

// AreApart reports whether two paths are known to lead to two folders, whatever their identities.
func AreApart(one, other string) bool {
	first, firstErr := os.Stat(one)
	second, secondErr := os.Stat(other)
	return firstErr == nil && secondErr == nil && !os.SameFile(first, second) && isOnOwnDisk(one) && isOnOwnDisk(other)
}

// MadeBefore reports whether a folder is known to have been there at some time.
func MadeBefore(folder string, then time.Time) bool {
	made, known := madeAt(folder)
	return known && made.Before(then)
}

// MadeAfter reports whether a folder is known to have come later than some time.
func MadeAfter(folder string, then time.Time) bool {
	made, known := madeAt(folder)
	return known && made.After(then)
}
