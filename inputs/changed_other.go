//go:build !linux && !darwin

package inputs

import "io/fs"

func changeTime(fs.FileInfo) int64 { return 0 }
