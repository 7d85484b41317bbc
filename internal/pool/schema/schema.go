// Package schema defines what coordinators replicate and store: the commands of
// the log, and the records of the ledger.
package schema

//go:generate protoc --go_out=. --go_opt=paths=source_relative --go-vtproto_out=. --go-vtproto_opt=paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+clone record.proto command.proto

// Version is the newest version of the rules, and so of the commands and records,
// that this program knows. A coordinator refuses a ledger of a later one.
const Version = 7

// OldestVersion is that of release 0.7.0, the oldest whose coordinators can run beside this program.
// The ledger still applies the entries of earlier versions that a stored log ends with, but no leader works by them.
const OldestVersion = 6
