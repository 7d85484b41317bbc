package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/tidepool-compute/tidepool/internal/pool/ledger"
	"github.com/tidepool-compute/tidepool/internal/pool/schema"
)

// An entry of the log is a [schema.Command] in protobuf. One that starts a version
// of the rules after the first has a zero byte before it, which is no protobuf.
// Stored logs have it, and release 0.2.0 stops on it, where it would skip a command that it does not know.
var startsVersion = []byte{0}

func versionStartedBy(command *schema.Command) uint32 {
	return max(command.GetRaiseRules(), command.GetFound().GetRules())
}

func encodeCommand(command *schema.Command, date time.Time) []byte {
	command.Time = date.Unix()
	entry, err := command.MarshalVT()
	if err != nil {
		panic(err) // marshalling into a buffer of its own size cannot fail
	}
	if versionStartedBy(command) > 1 {
		return append(bytes.Clone(startsVersion), entry...)
	}
	return entry
}

// decodeCommand refuses an entry unless this program knows all that is in it.
func decodeCommand(entry []byte) (*schema.Command, error) {
	entry = bytes.TrimPrefix(entry, startsVersion)
	command := new(schema.Command)
	if err := command.UnmarshalVTUnsafe(entry); err != nil {
		return nil, fmt.Errorf("it passed its checksum, but is no command that this program reads: %w", err)
	}
	if version := versionStartedBy(command); version > schema.Version {
		return nil, fmt.Errorf("it starts version %d of the rules, and this program knows up to %d: upgrade the program", version, schema.Version)
	}
	if unknown := schema.CheckCommand(entry, schema.Version); unknown != nil {
		return nil, fmt.Errorf("it holds %w, which this program does not know: upgrade the program", unknown)
	}
	if command.Op == nil {
		return nil, errors.New("it holds no command")
	}
	return command, nil
}

// RestoreEntry returns the first entry of a restored pool, which ends every right but those of a new operator.
func RestoreEntry(operator *schema.Account) []byte {
	return encodeCommand(&schema.Command{Actor: "restore", Op: &schema.Command_EndRights{EndRights: operator}}, time.Now())
}

// ForkEntry returns the entry with which a restored pool begins its own timeline.
func ForkEntry(fork *schema.Fork, secret [ledger.SecretBytes]byte, date time.Time) []byte {
	return encodeCommand(&schema.Command{Actor: "restore", Fork: fork, Op: &schema.Command_NewEpoch{NewEpoch: secret[:]}}, date)
}
