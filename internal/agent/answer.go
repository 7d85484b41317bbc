package agent

import (
	"errors"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/internal/wire"
	"github.com/tidepool-compute/tidepool/reduce"
	"github.com/tidepool-compute/tidepool/sandbox"
)

// fold adds the result of a block's next shard, and returns the block's answer once it is known.
func fold(folder *reduce.Folder, block reduce.Block, result sandbox.Result) *wire.Answer {
	shard := folder.Next()
	if err := folder.AddShard(result.Outputs); err != nil && !errors.Is(err, reduce.ErrOverflow) {
		return failureAnswer(shard, err.Error(), result.Log)
	} else if err == nil && folder.Next() < block.End() {
		return nil
	}
	value, err := folder.Encode()
	if err != nil {
		return answerOf(wire.Answer_KIND_OVERFLOW, []byte(err.Error()))
	}
	return packedIfLarge(answerOf(wire.Answer_KIND_VALUE, value))
}

// packedIfLarge gives an answer the form in which an agent keeps it: a value that
// goes only on request is packed, and ValueBytes is its size before that.
func packedIfLarge(answer *wire.Answer) *wire.Answer {
	if answer.ValueBytes == 0 && len(answer.Value) > wire.InlineValueBytes {
		answer.Value, answer.ValueBytes = wire.Pack(answer.Value), uint64(len(answer.Value))
	}
	return answer
}

func answerOf(kind wire.Answer_Kind, value []byte) *wire.Answer {
	hash := contract.HashOf(value)
	return &wire.Answer{Kind: kind, Hash: hash[:], Value: value}
}

// failureAnswer holds the reason, a newline and as much of the log's end as fits.
func failureAnswer(shard uint64, reason string, log []byte) *wire.Answer {
	text := append([]byte(reason[:min(len(reason), wire.MaxFailureBytes/2)]), '\n')
	text = append(text, log[max(len(log)-(wire.MaxFailureBytes-len(text)), 0):]...)
	answer := answerOf(wire.Answer_KIND_SHARD_FAILED, text)
	answer.Shard = shard
	return answer
}
