package report

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
	"github.com/tidepool-compute/tidepool/models/flood"
	"github.com/tidepool-compute/tidepool/models/flood/sim"
	"github.com/tidepool-compute/tidepool/models/flood/study"
)

// filesAtOnce hides the waits for the disk.
const filesAtOnce = 4

// Write writes every result under dir, and deletes the results of earlier runs that it does not replace. Other files stay.
func Write(dir string, results *flood.Results) error {
	if err := CheckFolder(dir, results.Study); err != nil {
		return err
	}
	files := Files(results)
	if err := removeEarlier(dir, files); err != nil {
		return fmt.Errorf("an earlier run's results cannot be deleted: %w", err)
	}
	var group errgroup.Group
	group.SetLimit(filesAtOnce)
	for name, write := range files {
		group.Go(func() error { return WriteFile(filepath.Join(dir, name), write) })
	}
	return group.Wait()
}

// CheckFolder refuses a folder in which [Write] would replace or delete one of the study's own files.
func CheckFolder(dir string, s *study.Study) error {
	folders, _ := os.ReadDir(filepath.Join(dir, ScenariosFolder)) // a first run has none
	for _, folder := range folders {
		// Some file systems ignore case.
		isRun := slices.ContainsFunc(s.Scenarios, func(one study.Scenario) bool { return strings.EqualFold(one.Name, folder.Name()) })
		if !isRun && !flood.HasRun(dir, folder.Name()) {
			continue
		}
		for _, name := range resultNames() {
			if err := study.CheckNotReplaced(s.Sources, filepath.Join(dir, ScenariosFolder, folder.Name(), name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// resultNames returns the name of every file that a run may write for a scenario.
func resultNames() []string {
	names := []string{damageFile, categoriesFile, "palt.csv", "ept.csv", "buildings.csv", "buildings.geojson", "flood_probability.asc", "flood_probability.tif", "flood_probability.prj"}
	for _, period := range sim.MapPeriods {
		names = append(names, fmt.Sprintf("depth_%v.tif", period))
	}
	return names
}

// removeEarlier leaves alone a folder that no run made, such as an analyst's copy of a scenario.
func removeEarlier(dir string, files map[string]func(io.Writer) error) (err error) {
	folders, _ := os.ReadDir(filepath.Join(dir, ScenariosFolder)) // a first run has none
	for _, folder := range folders {
		scenario := path.Join(ScenariosFolder, folder.Name())
		if files[path.Join(scenario, damageFile)] == nil && !flood.HasRun(dir, folder.Name()) {
			continue
		}
		for _, name := range resultNames() {
			if name = path.Join(scenario, name); files[name] == nil {
				err = errors.Join(err, removeSidecars(filepath.Join(dir, name)), remove(filepath.Join(dir, name)))
			}
		}
		_ = syscall.Rmdir(filepath.Join(dir, scenario)) // stays if it holds other files
	}
	return err
}

// removeSidecars deletes the overviews and statistics that a GIS has made of a map, and would show in place of a new one.
func removeSidecars(path string) error {
	return errors.Join(remove(path+".ovr"), remove(path+".aux.xml"))
}

func remove(path string) error {
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// WriteFile replaces a result whole, so that an interruption leaves no cut-off table, and leaves nothing that describes the old one.
func WriteFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := removeSidecars(path); err != nil {
		return err
	}
	_, err := atomicfile.Stream(path, 0o644, write)
	return err
}
