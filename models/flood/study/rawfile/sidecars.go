package rawfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/tidepool-compute/tidepool/models/flood/crs"
	"github.com/tidepool-compute/tidepool/models/flood/grid"
	"github.com/tidepool-compute/tidepool/models/flood/layer"
)

// sidecar reads the file that has another's name and its own extension, in either case. Its name is empty if there is none.
func (f *Folder) sidecar(other, extension string, read func(File) ([]byte, error)) (name string, data []byte, err error) {
	for _, extension := range []string{extension, strings.ToUpper(extension)} {
		name = WithExtension(other, extension)
		file, err := f.Open(other, name)
		if errors.As(err, new(MissingError)) {
			continue
		} else if err != nil {
			return "", nil, err
		}
		data, err = read(file)
		return name, data, errors.Join(err, file.Close())
	}
	return "", nil, nil
}

// projection reads the .prj file beside another. It is nil if there is none.
func (f *Folder) projection(other string) (*crs.System, error) {
	name, text, err := f.sidecar(other, ".prj", File.text)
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
func (f *Folder) readProjection(name string, r *grid.Raster) error {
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

func (f *Folder) shapefile(name string, file File) (*layer.Layer, error) {
	whole := func(file File) ([]byte, error) {
		if file.size > maxTextBytes {
			return nil, fmt.Errorf("%s has more than 1 GiB; convert it with: %s", file.Name(), LayerCommand("", WithExtension(file.Name(), ".shp")))
		}
		return io.ReadAll(file)
	}
	shp, shpErr := whole(file)
	dbfName, dbf, dbfErr := f.sidecar(name, ".dbf", whole)
	_, codePage, cpgErr := f.sidecar(name, ".cpg", File.text)
	system, prjErr := f.projection(name)
	if err := cmp.Or(shpErr, dbfErr, cpgErr, prjErr); err != nil {
		return nil, err
	}
	if dbfName == "" {
		return nil, fmt.Errorf("%s has no %s beside it, which holds a Shapefile's columns", name, WithExtension(name, ".dbf"))
	}
	features, err := layer.ReadShapefile(name, shp, dbf, strings.TrimSpace(string(codePage)))
	if errors.Is(err, layer.ErrShapefile) {
		return nil, fmt.Errorf("%w; convert it with: %s", err, LayerCommand("", file.Name()))
	} else if err != nil {
		return nil, err
	}
	features.System = system
	return features, nil
}
