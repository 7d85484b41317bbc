package wire

import (
	"encoding/binary"

	"github.com/tidepool-compute/tidepool/contract"
)

// In a job that keeps files, an agent that is asked for a block's value sends that block's cargo:
//
//	for each shard, for each output that is kept: an item with the file
//	an item with the block's value
//
// An item is a length of 4 big-endian bytes, and so many bytes as [Pack] returns them.

// ItemHeadBytes is the size of an item's length.
const ItemHeadBytes = 4

// AppendItem packs data, and adds it to a cargo.
func AppendItem(cargo, data []byte) []byte {
	head := len(cargo)
	cargo = packer.EncodeAll(data, append(cargo, make([]byte, ItemHeadBytes)...))
	binary.BigEndian.PutUint32(cargo[head:], uint32(len(cargo)-head-ItemHeadBytes))
	return cargo
}

// AppendPacked is [AppendItem] for data that is packed already.
func AppendPacked(cargo, packed []byte) []byte {
	return append(binary.BigEndian.AppendUint32(cargo, uint32(len(packed))), packed...)
}

// AppendFiles adds those of one shard's outputs that are kept.
func AppendFiles(cargo []byte, c *contract.Contract, outputs [][]byte) []byte {
	for i, output := range c.Outputs {
		if output.Reduce == contract.Files {
			cargo = AppendItem(cargo, outputs[i])
		}
	}
	return cargo
}

// CutItem returns a cargo's first item, still packed. If the cargo is cut short, that is nothing which [Unpack] takes.
func CutItem(cargo []byte) (packed, rest []byte) {
	if len(cargo) < ItemHeadBytes || uint64(binary.BigEndian.Uint32(cargo)) > uint64(len(cargo)-ItemHeadBytes) {
		return nil, nil
	}
	end := ItemHeadBytes + int(binary.BigEndian.Uint32(cargo))
	return cargo[ItemHeadBytes:end], cargo[end:]
}

// MaxCargoBytes bounds the cargo of so many shards, whose value has valueBytes.
func MaxCargoBytes(c *contract.Contract, shards uint64, valueBytes int) uint64 {
	ofShard := MaxPackedBytes(int(c.FileBytes())) + len(c.Outputs)*(ItemHeadBytes+MaxPackedBytes(0))
	return shards*uint64(ofShard) + uint64(ItemHeadBytes+MaxPackedBytes(valueBytes))
}
