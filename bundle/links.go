package bundle

import (
	"fmt"
	"math/bits"

	"github.com/tidepool-compute/tidepool/contract"
	"github.com/tidepool-compute/tidepool/inputs"
	"github.com/tidepool-compute/tidepool/reduce"
)

// One job's result becomes another's input as a folder. It has each output of rows, as a kernel
// would write it, and the two things that the result hash is made of. So the later
// contract commits to the earlier result, and its export alone can show that.
// No output's name starts with a dot.
const contractFile, rootFile = ".contract", ".root"

// ResultFolder returns a job's result as an input for another.
func ResultFolder(c *contract.Contract, root *reduce.Value) (*inputs.Content, error) {
	names, data := []string{contractFile, rootFile}, [][]byte{c.Encode(), root.Encode()}
	tables := root.Outputs()
	for _, output := range c.Outputs {
		if output.Reduce == contract.Files {
			continue
		}
		file, ok := tables[output.Name].File()
		if !ok {
			return nil, fmt.Errorf("its output %q has a sum of more than 64 bits, which a kernel cannot read as an i64", output.Name)
		}
		names, data = append(names, output.Name), append(data, file)
	}
	files := make([]inputs.File, len(names))
	for i, name := range names {
		files[i] = inputs.File{Path: name, Size: uint64(len(data[i]))}
	}
	return inputs.NewFolder(files, func(file int, p []byte, offset int64) error {
		copy(p, data[file][offset:])
		return nil
	}), nil
}

// A Link says that an input is exactly the outputs of an earlier job with these hashes.
// Whether that result is true, only its own export can show.
type Link struct {
	Input    string        `json:"input"`
	Contract contract.Hash `json:"contract_hash"`
	Result   contract.Hash `json:"result_hash"`
}

// Links returns the inputs that are what [ResultFolder] makes. One that only looks like that is left out.
func (e *Export) Links() (links []Link) {
	for _, input := range e.Contract.Inputs {
		if link, ok := e.link(input); ok {
			links = append(links, link)
		}
	}
	return links
}

func (e *Export) link(input contract.Input) (_ Link, ok bool) {
	folder := inputsFolder + input.Name + "/"
	encoded, err := e.archive.read(folder+contractFile, contract.MaxEncodedBytes)
	if err != nil {
		return Link{}, false
	}
	c, err := contract.Decode(encoded)
	if err != nil {
		return Link{}, false
	}
	whole := reduce.Block{Level: uint8(bits.Len64(c.Shards))}
	if encoded, err = e.archive.read(folder+rootFile, uint64(reduce.MaxEncodedBytes(c, whole))); err != nil {
		return Link{}, false
	}
	root, err := reduce.DecodeRoot(c, encoded)
	if err != nil {
		return Link{}, false
	}
	content, err := ResultFolder(c, root)
	if err != nil {
		return Link{}, false
	}
	made := []contract.Input{content.Outline(input.Name, false)}
	_, err = inputs.Describe(made, []*inputs.Content{content})
	return Link{input.Name, c.Hash(), reduce.ResultHash(c, root)}, err == nil && made[0] == input
}
