package rawfile

import (
	"fmt"
	"strings"
)

// A refusal of a file ends with the GDAL command that mends it.

func gridCommand(command, path string) string {
	return fmt.Sprint(command, " ", ShellQuote(path), " ", ShellQuote(WithExtension(path, "-converted.tif")))
}

// LayerCommand returns the command that converts a layer to a GeoPackage. Any options end in a space.
func LayerCommand(options, path string) string {
	return fmt.Sprint("ogr2ogr -f GPKG ", options, ShellQuote(WithExtension(path, "-converted.gpkg")), " ", ShellQuote(path))
}

// ShellQuote returns a path as one word of a command that a user can paste.
func ShellQuote(path string) string {
	if strings.HasPrefix(path, "-") {
		path = "./" + path
	}
	if !strings.ContainsAny(path, " \t\n'\"`$&|;<>()[]{}*?!#~\\") {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
