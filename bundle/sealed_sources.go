package bundle

import (
	"maps"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

// A contract binds all of a source but its kernel as submitted, so the seal names those kernels. It does so at
// the end of a label. Every earlier replayer, keeper and coordinator passes that on, where it would refuse a new line.
const sourcesMark = "; sources "

// NameSources adds the hash of the sources' submitted kernels to a seal that has its labels. Of source it needs only contracts, those hashes and origins.
func (s *Seal) NameSources(source Source) error {
	jobs, err := source.jobs()
	if err != nil || len(jobs) == 1 {
		return err
	}
	submitted := map[string]contract.Hash{}
	for _, job := range jobs[1:] {
		submitted[job.folder] = job.Submitted
	}
	s.Assurance += sourcesMark + sourcesHash(submitted)
	return nil
}

// AssuranceName returns the label without what [Seal.NameSources] adds.
func (s Seal) AssuranceName() string {
	name, _, _ := strings.Cut(s.Assurance, sourcesMark)
	return name
}

// sourcesHash returns SHA-256("tidepool/1/sources/" ‖ each submitted kernel's hash, in the order of their folders).
func sourcesHash(submitted map[string]contract.Hash) string {
	message := contract.Encoder("tidepool/1/sources/")
	for _, folder := range slices.Sorted(maps.Keys(submitted)) {
		message.Hash(submitted[folder])
	}
	return contract.HashOf(message).String()
}

func (e *Export) checkSealedSources() error {
	submitted := map[string]contract.Hash{}
	for _, source := range e.Sources {
		submitted[source.Folder] = source.submitted
	}
	if _, sealed, isNamed := strings.Cut(e.Seal.Assurance, sourcesMark); isNamed && sealed != sourcesHash(submitted) {
		return refuse(sourcesFolder+"*/"+submittedPart, "was altered: the seal names other kernels")
	}
	return nil
}
