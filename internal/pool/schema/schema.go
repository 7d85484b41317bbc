// Package schema defines what coordinators replicate and store: the commands of
// the log, and the records of the ledger.
package schema

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+clone record.proto command.proto

// Format is the version of the commands and records. A coordinator refuses a
// ledger of a later one.
const Format = 1
