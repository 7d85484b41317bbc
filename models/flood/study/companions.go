package study

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/syspath"
	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
)

// companion reads the file that has another's name and its own extension, in either case. Its name is empty if there is none.
func (f *folder) companion(other, extension string, read func(rawFile) ([]byte, error)) (name string, data []byte, err error) {
	for _, extension := range []string{extension, strings.ToUpper(extension)} {
		name = withExtension(other, extension)
		file, err := f.open(other, name)
		if errors.As(err, new(missingError)) {
			continue
		} else if err != nil {
			return "", nil, err
		}
		if err = checkBeside(file.Name(), f.locate(other)); err == nil {
			data, err = read(file)
		}
		return name, data, errors.Join(err, file.Close())
	}
	return "", nil, nil
}

// checkBeside refuses a companion that is a link to elsewhere. The study file does not name it, yet the export would hold it.
func checkBeside(companion, other string) error {
	if info, err := os.Lstat(companion); err != nil || info.Mode()&os.ModeSymlink == 0 {
		return err
	}
	target, err := filepath.EvalSymlinks(other)
	if err != nil || syspath.Holds(filepath.Dir(companion), companion) || syspath.Holds(filepath.Dir(target), companion) {
		return err
	}
	return fmt.Errorf("%s is a link that leads out of its folder, so an export would hold a file from elsewhere: remove the link, or put a copy in its place", companion)
}

// projection reads the .prj file beside another. It is nil if there is none.
func (f *folder) projection(other string) (*crs.System, error) {
	name, text, err := f.companion(other, ".prj", rawFile.text)
	if err != nil || len(bytes.TrimSpace(text)) == 0 || bytes.HasPrefix(text, []byte("Proj Title=")) { // HEC-RAS's projects have that extension too
		return nil, err
	}
	system, err := crs.Parse(string(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	system.Source = name
	return system, nil
}

// readProjection gives a grid the system of its .prj file, which must agree with any that it has itself.
func (f *folder) readProjection(name string, r *grid.Raster) error {
	if r.System != nil {
		r.System.Source = "the file itself"
	}
	beside, err := f.projection(name)
	if beside == nil {
		return err
	}
	if r.System != nil && r.System.Contradicts(beside, r.West, r.North) {
		return fmt.Errorf("it says %s, but %s says %s; correct or delete one", r.System.Name, beside.Source, beside.Name)
	}
	r.System = cmp.Or(r.System, beside)
	r.AddHeights(beside.Source, beside)
	return nil
}

func (f *folder) shapefile(name string, file rawFile, want layer.Want) (*layer.Layer, error) {
	whole := func(file rawFile) ([]byte, error) {
		if file.size > maxTextBytes {
			return nil, fmt.Errorf("%s has more than 1 GiB; convert it with: %s", file.Name(), layerCommand("", withExtension(file.Name(), ".shp")))
		}
		return io.ReadAll(file)
	}
	shp, shpErr := whole(file)
	dbfName, dbf, dbfErr := f.companion(name, ".dbf", whole)
	_, codePage, cpgErr := f.companion(name, ".cpg", rawFile.text)
	system, prjErr := f.projection(name)
	if err := cmp.Or(shpErr, dbfErr, cpgErr, prjErr); err != nil {
		return nil, err
	}
	if dbfName == "" {
		return nil, fmt.Errorf("%s has no %s beside it, which holds a Shapefile's columns", name, withExtension(name, ".dbf"))
	}
	features, err := layer.ReadShapefile(name, shp, dbf, strings.TrimSpace(string(codePage)), want)
	if errors.Is(err, layer.ErrShapefile) {
		return nil, fmt.Errorf("%w; convert it with: %s", err, layerCommand("", file.Name()))
	} else if err != nil {
		return nil, err
	}
	features.System = system
	return features, nil
}
