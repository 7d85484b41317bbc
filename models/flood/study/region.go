package study

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/tidepool-compute/tidepool/internal/tomltext"
	"github.com/tidepool-compute/tidepool/models/flood/study/rawfile"
	"github.com/tidepool-compute/tidepool/models/flood/units"
)

// maxTowns is ten times a consortium's. Each keeps its years' losses in memory until the report is written.
const maxTowns = 200

// regionFile is a region's file as its author wrote it. docs/flood-regions.md describes the keys.
type regionFile struct {
	Version     int            `toml:"version"`
	Name        string         `toml:"name"`
	Seed        any            `toml:"seed"`
	Years       int64          `toml:"years"`
	Correlation any            `toml:"correlation"`
	Catalogue   *CatalogueFile `toml:"catalogue"`
	Pool        PoolUse        `toml:"pool"`
	Tables      *tablesFile    `toml:"tables"`
	Towns       []Town         `toml:"town"`
}

// Region is towns whose losses are added up. It holds none of their studies, so that only one need be in memory.
type Region struct {
	Name, Seed    string
	Years         uint64
	YearsOverride int64 // as in a Study
	Pool          PoolUse
	Towns         []Town
	Dependence    Dependence
	Catalogue     *CatalogueFile // in place of that, or nil

	tables *tablesFile
	folder *rawfile.Folder
}

// Town is one study of a region.
type Town struct {
	Name  string `toml:"name"`
	Study string `toml:"study"`
	Years int64  `toml:"years"`
}

// IsRegion reports whether the file at path lists towns.
func IsRegion(path string) bool {
	text, err := (&rawfile.Folder{Locate: func(string) string { return path }}).Text("study", path)
	return err == nil && listsTowns(text)
}

func listsTowns(text []byte) bool {
	var keys map[string]any
	return tomltext.Decode(text, &keys) == nil && keys["town"] != nil
}

var errRegion = errors.New("it is a region, and one town's study is needed here")

// LoadRegion reads a region's own files, which lie wherever locate says. If years is not zero, every town has so many.
func LoadRegion(name string, locate func(name string) (path string), years int64) (*Region, error) {
	r := &Region{YearsOverride: years, folder: &rawfile.Folder{Locate: locate}}
	text, err := r.folder.Text("region", name)
	if err != nil {
		return nil, err
	}
	f := regionFile{Version: version, Name: rawfile.WithExtension(name, "")}
	err = tomltext.Decode(text, &f)
	if err = cmp.Or(checkVersion(f.Version), err); err == nil {
		err = r.read(&f)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", locate(name), err)
	}
	return r, nil
}

func checkVersion(given int) error {
	if given != version {
		return fmt.Errorf("version %d needs another release of Tidepool: this one reads version %d", given, version)
	}
	return nil
}

func (r *Region) read(f *regionFile) (err error) {
	years := cmp.Or(r.YearsOverride, f.Years)
	if r.Catalogue = f.Catalogue; f.Catalogue != nil {
		years = cmp.Or(years, f.Catalogue.Years)
	}
	r.Name, r.Years, r.Pool, r.Towns, r.tables = f.Name, uint64(years), f.Pool, f.Towns, f.Tables
	if r.Seed, err = seedOf(f.Seed); err != nil {
		return err
	}
	if err := cmp.Or(units.Within("years", float64(years), 2, maxYears), units.Within("the number of towns", float64(len(r.Towns)), 1, maxTowns)); err != nil {
		return err
	}
	for i := range r.Towns {
		town := &r.Towns[i]
		switch town.Years = cmp.Or(r.YearsOverride, town.Years, years); {
		case !scenarioName.MatchString(town.Name):
			return fmt.Errorf("town %q: its name becomes a folder, so use up to 40 letters, digits, - and _", town.Name)
		case r.find(town.Name) < i:
			return fmt.Errorf("town %q: the name is taken", town.Name)
		case f.Catalogue != nil && town.Years != years:
			return fmt.Errorf("town %q: towns that share a catalogue share its years, so delete its own", town.Name)
		case town.Study == "":
			return fmt.Errorf("town %q: study is missing", town.Name)
		}
	}
	switch {
	case f.Catalogue == nil:
		r.Dependence, err = r.readDependence(f.Correlation)
	case f.Correlation != nil:
		err = errors.New("give either correlation or [catalogue], whose storms say how far the towns flood together")
	case f.Catalogue.File == "":
		err = errors.New("catalogue.file is missing")
	}
	return err
}

// find returns a town's index, or -1.
func (r *Region) find(name string) int {
	return slices.IndexFunc(r.Towns, func(town Town) bool { return strings.EqualFold(town.Name, name) })
}

// Sources returns the region's own raw files, and then those of each town that has been loaded. Their names start from the region's folder.
func (r *Region) Sources() []rawfile.Source { return r.folder.Sources }

// Load reads a town's study. Its seed is made of the region's and its own name, so no other town changes its years.
func (r *Region) Load(town Town) (*Study, error) {
	dir, name := path.Split(strings.ReplaceAll(town.Study, `\`, "/"))
	var own PoolUse
	s, err := LoadFrom(name, func(name string) string { return r.folder.Locate(nameWithin(dir, name)) }, func(f *File) {
		f.Seed, f.Years, f.Precision = r.Seed+"/"+town.Name, town.Years, 0
		if f.YearsPerShard > 0 && f.Years%f.YearsPerShard != 0 {
			f.YearsPerShard = 0
		}
		if r.Catalogue != nil {
			f.Catalogue = r.catalogueOf(town)
		}
		own, f.Pool, f.Tables = f.Pool, r.Pool, cmp.Or(r.tables, f.Tables)
		f.Pool.Timeout = cmp.Or(r.Pool.Timeout, own.Timeout)
	})
	if err != nil {
		return nil, fmt.Errorf("town %s: %w", town.Name, err)
	}
	if s.Mode == CatalogueMode && r.Catalogue == nil {
		return nil, fmt.Errorf("town %s: a correlation cannot say which of its catalogue's storms meet the other towns; give the region a [catalogue] instead", town.Name)
	}
	// The region's jobs are one set. Passing over a town's group would show its buildings to every volunteer.
	if own.Timeout = r.Pool.Timeout; own != r.Pool && own != (PoolUse{Timeout: own.Timeout}) {
		return nil, fmt.Errorf("town %s: its study asks for other things under [pool] than the region does; move those keys to the region's file", town.Name)
	}
	for _, source := range s.Sources {
		r.folder.List(rawfile.Source{Name: nameWithin(dir, source.Name), Path: source.Path})
	}
	return s, nil
}

// catalogueOf returns the region's, as a town reads it.
func (r *Region) catalogueOf(town Town) *CatalogueFile {
	c := *r.Catalogue
	c.File, c.town, c.seed = regionMark+c.File, town.Name, r.Seed
	return &c
}

// nameWithin returns what a region calls the file that a study in dir names. It is the same on every system.
func nameWithin(dir, name string) string {
	if own, found := strings.CutPrefix(name, regionMark); found {
		dir, name = "", own
	}
	name = strings.ReplaceAll(name, `\`, "/")
	if isAbsolute := strings.HasPrefix(name, "/") || strings.Index(name, ":/") == 1; isAbsolute {
		return name
	}
	if strings.HasPrefix(dir, "//") { // a Windows share, which would lose a slash
		return dir + name
	}
	return path.Join(dir, name)
}
