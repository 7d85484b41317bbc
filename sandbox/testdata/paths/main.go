// Command paths makes the calls that its arguments list, as ../paths.c does, and writes what each gave to its first.
package main

import (
	"os"
	"syscall"
)

func main() {
	report := ""
	for args := os.Args[2:]; len(args) > 0; args = args[3:] {
		var read []byte
		var err error
		switch path, other := args[1], args[2]; args[0] {
		case "write":
			err = os.WriteFile(path, []byte(other), 0o600)
		case "read":
			read, err = os.ReadFile(path)
		case "mkdir":
			err = os.Mkdir(path, 0o700)
		case "chdir":
			err = os.Chdir(path)
		case "unlink":
			err = syscall.Unlink(path)
		case "rename":
			err = syscall.Rename(path, other)
		case "stat":
			_, err = os.Stat(path)
		case "open":
			_, err = os.Open(path)
		}
		if err != nil {
			read = []byte("failed")
		}
		report += string(read) + "\n"
	}
	if os.WriteFile(os.Args[1], []byte(report), 0o600) != nil {
		os.Exit(1)
	}
}
