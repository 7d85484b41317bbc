package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidepool-compute/tidepool/contract"
)

// The first byte of a key says what it holds. Numbers in keys are big-endian.
const (
	// Records, which only a checkpoint writes.
	poolKind       = 'm'
	accountKind    = 'a' // name
	invitationKind = 'i' // hash
	ownerKind      = 'o' // id
	workerKind     = 'w' // id
	blobKind       = 'b' // hash
	uploadKind     = 'u' // id
	packKind       = 'g' // id
	setKind        = 't' // id
	jobKind        = 'j' // serial
	pageKind       = 'p' // job's serial, page, patch
	subtreeKind    = 's' // job's serial, start
	batchKind      = 'q' // job's serial, id
	crateKind      = 'f' // job's id, id
	requestKind    = 'e' // log index

	// What follows from those records: see index.go.
	censusKind = 'C'
	indexKind  = 'X'

	// What commands write, and only the leader's search reads.
	archiveKind = 'h' // job's serial, part

	// What commands write, and only a start reads: see dropped.go.
	droppedKind = 'z' // stamp, size, hash

	// Bulk data, which commands write and the ledger never reads. A job's
	// serial rises with time, so new values land at the end of the store.
	chunkKind = 'c' // upload, offset
	valueKind = 'v' // job's serial, block's start, hash, part
	keptKind  = 'k' // job's serial, page, part
	rootKind  = 'r' // job's serial, part
	auditKind = 'l' // log index

	// What commands write, and only the web page reads: see activity.go.
	activityKind = 'y' // slot
)

// PartBytes is the size of every chunk of a blob and every part of a value but
// the last, which is shorter. It keeps any one entry from holding up the log.
const PartBytes = 1 << 20

func numberKey(kind byte, numbers ...uint64) []byte {
	key := append(make([]byte, 0, 64), kind)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

func nameKey[Name string | []byte](kind byte, name Name) []byte { return append([]byte{kind}, name...) }

// PartKey returns the key of one part of the value that key names.
func PartKey(key []byte, number uint32) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(key), number)
}

// ChunkKey returns the key of the chunk of an upload that starts at offset.
func ChunkKey(upload, offset uint64) []byte { return numberKey(chunkKind, upload, offset) }

// AuditPrefix starts the key of every [schema.AuditEntry]. They sort by age.
func AuditPrefix() []byte { return []byte{auditKind} }

func auditKey(index uint64) []byte { return numberKey(auditKind, index) }

// ValueKey names the value with a hash that was voted for the block at start, in the job with a serial.
func ValueKey(serial, start uint64, hash contract.Hash) []byte {
	return append(numberKey(valueKind, serial, start), hash[:]...)
}

// KeptKey names the value of the job's kept subtree with a number.
func (j *Job) KeptKey(page int) []byte { return numberKey(keptKind, j.sumsSerial(), uint64(page)) }

// RootKey names the value of the whole job.
func (j *Job) RootKey() []byte { return numberKey(rootKind, j.sumsSerial()) }

func (j *Job) sumsSerial() uint64 { return cmp.Or(j.record.SumsSerial, j.record.Serial) }

// NeighbourPrefix returns what the keys of the values of 256 shards have in
// common, if the piece is a block that starts so many before end. Otherwise it returns nil.
func (p Piece) NeighbourPrefix(end uint64) []byte {
	const shards = 1 << 8 // all that differ in the last byte of their start
	if p.Key == nil || p.Key[0] != valueKind || p.Span.Start%shards != 0 || p.Span.Start+shards > end {
		return nil
	}
	return p.Key[:1+8+7]
}
