// Package frozen checks and writes the study exports of earlier releases.
//
// It runs each release's own package proof, built for WebAssembly. So today's packages hold
// no rule of an earlier method, and no new Go or library can change a byte of what it gives.
// The test builds each program again from the repository's history and the files in testdata.
// journal/frozen-method.md compares other ways.
package frozen

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// A Method is one that a release had, and that later ones have changed.
type Method struct {
	Number  int
	Release string
	Kernel  string // the hash of its flood kernel
	commit  string
}

// Methods has method n at index n-1.
var Methods = []Method{
	{1, "0.3.0", "3330458799a8e465dd2296e19a91608aac0564d2b6870feb926abfb3ea093c90", "9ee8d5f"},
	{2, "0.4.0", "a1628b112b282ccfb32ec3607609d324dfbc07b39e0f6a28500c5ce7e82df448", "9783640"},
	{3, "0.5.0", "68b5a19cb2258fa042d5ced98f88e4e1d62b99fe633f188f20dfe1ee41c1c9dc", "1e91748"},
	{4, "0.6.0", "4dcd517334c47a00d315cf625e84d7f4900b5c541be62601085f6662e5ce9a9a", "49182ae"},
	{5, "0.7.0", "f1dd9be241ee6adf058af45307d20f043425a75e5864b70fa7ab651ad6ba2d3e", "d286855"},
}

// The folders that a program sees: one that it reads, and one that it may write.
const givenFolder, scratchFolder = "/given", "/scratch"

// Verdict is what a program found. Either Link and Problem are set, or the rest.
type Verdict struct {
	Link, Problem string
	Results       []byte // as JSON
	RawFiles      int
	Figures       []string
	Jobs          string // the folder that holds LABEL.zip for each job
}

// A message is from a program, which asks for any number of files and queries, and then gives its verdict.
type message struct {
	File            string // as the study names it
	Database, Query string
	Verdict         Verdict
}

// Rebuild checks every link of the export at path, but runs no shard and asks nothing of the
// keys that signed its jobs. It writes in the folder scratch.
func (m Method) Rebuild(ctx context.Context, path, scratch string) (Verdict, error) {
	verdict, err := m.converse(ctx, filepath.Dir(path), scratch, nil, "verify", givenFolder+"/"+filepath.Base(path))
	verdict.Jobs = onHost(scratch, verdict.Jobs)
	return verdict, err
}

// Export writes the export of a study whose files lie where locate says, unless the verdict
// names a broken link. The folder scratch must hold LABEL.zip for each of its jobs.
func (m Method) Export(ctx context.Context, w io.Writer, studyName string, locate func(name string) string, resultsDir, scratch string) (Verdict, error) {
	verdict, err := m.converse(ctx, resultsDir, scratch, locate, "export", givenFolder, studyName, scratchFolder+"/export")
	if err != nil || verdict.Link != "" {
		return verdict, err
	}
	return verdict, copyFile(w, filepath.Join(scratch, "export"))
}

// converse runs the program, and serves it until its verdict. If ctx ends first, the program stops at its next message.
func (m Method) converse(ctx context.Context, given, scratch string, locate func(string) string, args ...string) (Verdict, error) {
	input, toProgram := io.Pipe()
	fromProgram, output := io.Pipe()
	defer toProgram.Close()
	defer fromProgram.Close()
	defer context.AfterFunc(ctx, func() { output.CloseWithError(ctx.Err()) })()
	go func() { output.CloseWithError(m.run(ctx, given, scratch, args, input, output)) }()

	messages, answers := gob.NewDecoder(fromProgram), gob.NewEncoder(toProgram)
	for asked := 0; ; asked++ {
		var next message
		err := messages.Decode(&next)
		switch {
		case err != nil:
		case next.File != "":
			err = serveFile(answers, locate(next.File), scratch, "raw-"+strconv.Itoa(asked))
		case next.Query != "":
			err = serveQuery(ctx, answers, scratch, next.Database, next.Query)
		default:
			return next.Verdict, nil
		}
		if err != nil {
			return Verdict{}, err
		}
	}
}

// serveFile copies the file at path, if there is one, to where the program can read it.
func serveFile(to *gob.Encoder, path, scratch, name string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		file, err := os.Create(filepath.Join(scratch, name))
		if err != nil {
			return err
		}
		if err := errors.Join(copyFile(file, path), file.Close()); err != nil {
			return err
		}
	}
	return to.Encode(scratchFolder + "/" + name)
}

func copyFile(w io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return err
}

// onHost turns a path within the program's scratchFolder into ours.
func onHost(scratch, path string) string {
	return filepath.Join(scratch, strings.TrimPrefix(path, scratchFolder))
}
