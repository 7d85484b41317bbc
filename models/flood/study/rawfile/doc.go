// Package rawfile opens the files that a study names, in whichever format each
// was saved, and keeps a list of them.
//
// Read every file through one [Folder]. Its list decides what an export holds,
// so a file that is opened in any other way would be missing when the export is
// verified. A format is told from a file's first bytes, not from its name. Where
// one cannot be read, the error gives the GDAL command that converts it.
package rawfile
