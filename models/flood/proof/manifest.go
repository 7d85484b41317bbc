package proof

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/contract"
)

// The parts of an export, beside the files of the results folder.
const (
	manifestPart = "study.json"
	filesFolder  = "files/"
	jobsFolder   = "jobs/"
)

// Raw files and jobs may unpack to freeBytes and maxInflation times the export's size.
// The writer compresses no more than freeBytes of them, so no honest export looks like a bomb.
const freeBytes, maxInflation = 1 << 30, 20

// A manifest has room for twice the most tiles and maps of a study, each with its .prj file and a long path.
const maxRawFiles, maxManifestBytes = 21_000, 32 << 20

// manifest says how to find the raw files.
type manifest struct {
	Method int `json:"method"`
	// Years is what the command line put in place of the study file's, if anything.
	Years int64     `json:"years,omitempty"`
	Files []rawFile `json:"files"` // the study file first
}

type rawFile struct {
	Name string        `json:"name"` // as the study file has it
	Part string        `json:"part"`
	Hash contract.Hash `json:"sha256"`
}

// partFor keeps a file's name where it can, so that the unpacked folder is a study that runs.
func (m *manifest) partFor(name string) string {
	name = path.Clean(strings.ReplaceAll(name, `\`, "/"))
	own := filesFolder + name
	taken := slices.ContainsFunc(m.Files, func(f rawFile) bool { return strings.EqualFold(f.Part, own) })
	if fs.ValidPath(name) && !strings.Contains(name, ":") && !strings.HasPrefix(name, "elsewhere/") && !taken {
		return own
	}
	return fmt.Sprintf("%selsewhere/%d-%s", filesFolder, len(m.Files), strings.ReplaceAll(path.Base(name), ":", "-"))
}

// checkParts refuses a manifest that sends the check to another part than a reader of the archive would open.
func (m *manifest) checkParts() error {
	if len(m.Files) > maxRawFiles {
		return fmt.Errorf("%d raw files are more than an export's limit of %d", len(m.Files), maxRawFiles)
	}
	for i, file := range m.Files {
		if want := (&manifest{Files: m.Files[:i]}).partFor(file.Name); file.Part != want {
			return fmt.Errorf("it gives %q as the part for %q, which belongs in %q", file.Part, file.Name, want)
		}
	}
	return nil
}

// write refuses a manifest that a check would not read.
func (m *manifest) write(w io.Writer) error {
	text, err := json.MarshalIndent(m, "", "  ")
	if err = cmp.Or(err, m.checkParts()); err != nil {
		return err
	}
	if len(text) >= maxManifestBytes {
		return fmt.Errorf("the names of the study's files pass an export's limit of %d MiB; give them shorter paths", maxManifestBytes>>20)
	}
	_, err = w.Write(append(text, '\n'))
	return err
}

func jobPart(label string) string { return jobsFolder + label + ".zip" }
