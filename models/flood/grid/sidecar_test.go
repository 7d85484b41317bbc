package grid

import (
	"os"
	"path/filepath"
	"testing"
)

func FuzzSidecar(f *testing.F) {
	tiff, path := fileBytes(f, "testdata/good-strips.tif"), filepath.Join(f.TempDir(), "t.tif")
	sample, _, _ := readTIFF(tiff)
	f.Add(`<PAMDataset><SRS>` + sample.System.WKT + `</SRS><GeoTransform>500000, 10, 0, 4400200, 0, -10</GeoTransform></PAMDataset>`)
	f.Add(`<PAMDataset><PAMRasterBand><NoDataValue>nan</NoDataValue><Scale>1</Scale><Offset>0</Offset><UnitType>ft</UnitType>` +
		`<Metadata><MDI key="TYPE">Depth</MDI></Metadata></PAMRasterBand></PAMDataset>`)
	f.Add(`<PAMDataset><GCPList><GCP/></GCPList><Metadata><GeodataXform><SourceGCPs><Double>1</Double></SourceGCPs></GeodataXform></Metadata></PAMDataset>`)
	f.Fuzz(func(t *testing.T, text string) {
		if err := os.WriteFile(path+".aux.xml", []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		for _, r := range []Raster{*sample, *sampleGrid().Raster()} {
			if _ = r.CheckSidecars(path); r.Bounds != sample.Bounds {
				t.Errorf("it moved the grid to %v", r.Bounds)
			}
		}
	})
}
