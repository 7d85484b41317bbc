package replay

import (
	"errors"
	"fmt"

	"github.com/tidepool-compute/tidepool/bundle"
	"github.com/tidepool-compute/tidepool/reduce"
)

// Part is one machine's share of a replay: the Number-th of Count, from 1.
type Part struct{ Number, Count int }

// ParsePart reads a part such as "2/4".
func ParsePart(text string) (Part, error) {
	var p Part
	_, err := fmt.Sscanf(text, "%d/%d", &p.Number, &p.Count)
	if err != nil || p.String() != text || p.Number < 1 || p.Number > p.Count || p.Count > reduce.MaxKept {
		return Part{}, fmt.Errorf("%.40q is not a part such as 2/4, of at most %d parts", text, reduce.MaxKept)
	}
	return p, nil
}

func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Number, p.Count) }

// Of deals subtrees like cards, so parts take equal time even if later shards cost more.
func (p Part) Of(subtrees []bundle.Subtree) (share []bundle.Subtree) {
	for i := p.Number - 1; i < len(subtrees); i += p.Count {
		share = append(share, subtrees[i])
	}
	return share
}

// Merge returns nil if the records at paths together matched every subtree, and no line of theirs differs.
// It runs nothing, so it is only as sound as the machines that wrote them.
func Merge(export *bundle.Export, paths []string) error {
	var records []computed
	for _, path := range paths {
		record, err := readRecord(path, export.Seal.Contract, anyEngine)
		if err != nil {
			return err
		}
		records = append(records, record)
	}
	var missing []bundle.Subtree
	for _, subtree := range export.Subtrees {
		matched := false
		for _, record := range records {
			for _, hash := range record[subtree.Block] {
				if hash == noValue {
					return &Mismatch{Subtree: subtree, Failure: errors.New("a record says that its shards give none")}
				}
				if hash != subtree.Hash {
					return &Mismatch{Subtree: subtree, Computed: hash}
				}
				matched = true
			}
		}
		if !matched {
			missing = append(missing, subtree)
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("the records lack %d of %d subtrees, starting with %v: a part is missing or unfinished, or a release before 0.5.0 wrote it",
			len(missing), len(export.Subtrees), missing[0].Block)
	}
	return nil
}
