package jobfile

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"

	"github.com/dustin/go-humanize"

	"github.com/tidepool-compute/tidepool/contract"
)

// OpenInput opens the input with the given name.
func (j *Job) OpenInput(name string) (io.ReadCloser, error) {
	if data, ok := j.inputData[name]; ok {
		return io.NopCloser(bytes.NewReader(data)), nil
	}
	return openFile(j.InputPaths[name], contract.MaxInputBytes)
}

// OpenBlob opens the kernel, as submitted or as admitted, or the input that has the given hash.
func (j *Job) OpenBlob(hash contract.Hash) (io.ReadCloser, error) {
	for _, input := range j.Contract.Inputs {
		if input.Hash == hash {
			return j.OpenInput(input.Name)
		}
	}
	switch hash {
	case j.Contract.Kernel:
		return io.NopCloser(bytes.NewReader(j.Admitted)), nil
	case contract.HashOf(j.Submitted):
		return io.NopCloser(bytes.NewReader(j.Submitted)), nil
	}
	return nil, fmt.Errorf("the job has no file with the hash %v", hash)
}

// Inputs returns every input by name, and fails if one is no longer what the contract says.
func (j *Job) Inputs() (map[string][]byte, error) {
	inputs := make(map[string][]byte, len(j.Contract.Inputs))
	for _, input := range j.Contract.Inputs {
		data, ok := j.inputData[input.Name]
		if !ok {
			var err error
			if data, err = readFile(j.InputPaths[input.Name], contract.MaxInputBytes); err != nil {
				return nil, fmt.Errorf("input %q: %w", input.Name, err)
			}
		}
		if contract.HashOf(data) != input.Hash {
			return nil, fmt.Errorf("input %q changed while it was being read", input.Name)
		}
		inputs[input.Name] = data
	}
	return inputs, nil
}

func (j *Job) hashInputs() error {
	for i := range j.Contract.Inputs {
		input := &j.Contract.Inputs[i]
		if err := j.hashInput(input); err != nil {
			return fmt.Errorf("input %q: %w", input.Name, err)
		}
	}
	return nil
}

func (j *Job) hashInput(input *contract.Input) error {
	body, err := j.OpenInput(input.Name)
	if err != nil {
		return err
	}
	defer body.Close()
	hasher := sha256.New()
	size, err := io.Copy(hasher, body)
	input.Hash, input.Size = contract.Hash(hasher.Sum(nil)), uint64(size)
	return err
}

func openFile(path string, limit uint64) (io.ReadCloser, error) {
	if err := checkFile(path, limit); err != nil {
		return nil, err
	}
	return os.Open(path)
}

func readFile(path string, limit uint64) ([]byte, error) {
	if err := checkFile(path, limit); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// checkFile refuses what would take for ever to read: a pipe, a device or a huge file.
func checkFile(path string, limit uint64) error {
	info, err := os.Stat(path)
	switch {
	case os.IsNotExist(err):
		return fmt.Errorf("there is no file %q", path)
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%q is not a plain file", path)
	case uint64(info.Size()) > limit:
		return fmt.Errorf("%q has %d bytes, over the limit of %s", path, info.Size(), humanize.IBytes(limit))
	}
	return nil
}
