// Command ordinary uses relative paths, some of which start as /in and /out do.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

func main() {
	err := errors.Join(os.Rename("data", "input"), os.MkdirAll("output/deep", 0o777))
	line, unread := os.ReadFile("output/../input")
	names, _ := filepath.Glob("*")
	if err = errors.Join(err, unread, os.RemoveAll("output"), os.WriteFile("/out/a", fmt.Append(line, names), 0o666)); err != nil {
		panic(err)
	}
}
