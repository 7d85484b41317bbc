// Package sandbox stands in for the release's. The program runs no shard, and takes each kernel's hash from the export.
package sandbox

type Engine string

const DefaultEngine Engine = ""

func AdmitNew(module []byte) ([]byte, error) { return module, nil }
