// Package folderid tells a folder from its copies, by what the file system knows and no copy takes along.
//
// [Of] returns a text that is the same for as long as a folder stays on its file system, under whatever name, and differs
// for every copy. [WrittenAt] returns when a file was last written or copied, which no program can set.
// [MadeAt] returns when a folder came to be.
package folderid
