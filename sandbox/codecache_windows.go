package sandbox

import "io/fs"

// isPrivate relies on the folder, since Windows closes a user's profile to other users.
func isPrivate(fs.FileInfo) bool { return true }
