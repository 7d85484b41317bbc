package engine

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"io/fs"
	"os"
	"path"
	"runtime"

	"github.com/tetratelabs/wazero"

	"github.com/tidepool-compute/tidepool/sandbox/internal/rewrite"
	"github.com/tidepool-compute/tidepool/sandbox/internal/wasm"
)

// A wazeroImage is a module with its machine code. wazero gives that out and takes
// it back only as the files of its cache, so both ways pass through a temporary folder.
type wazeroImage struct {
	Module []byte
	Cache  map[string][]byte
}

// CompileWazero compiles an admitted module, which it changes, to an image for [OpenWazero].
func CompileWazero(m *wasm.Module) ([]byte, error) {
	if err := rewrite.ForWazero(m, runtime.GOARCH); err != nil {
		return nil, err
	}
	image := wazeroImage{Module: m.Encode(), Cache: map[string][]byte{}}
	err := inTemporaryFolder(func(folder *os.Root) error {
		kernel, err := newCachedWazeroKernel(image.Module, folder)
		if err != nil {
			return err
		}
		kernel.Close()
		return fs.WalkDir(folder.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				image.Cache[name], err = folder.ReadFile(name)
			}
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	err = gob.NewEncoder(&encoded).Encode(image)
	return encoded.Bytes(), err
}

// OpenWazero trusts its argument, which must come from [CompileWazero].
func OpenWazero(encoded []byte) (kernel Kernel, err error) {
	var image wazeroImage
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&image); err != nil {
		return nil, err
	}
	err = inTemporaryFolder(func(folder *os.Root) (err error) {
		for name, data := range image.Cache {
			if err := errors.Join(folder.MkdirAll(path.Dir(name), 0o700), folder.WriteFile(name, data, 0o600)); err != nil {
				return err
			}
		}
		kernel, err = newCachedWazeroKernel(image.Module, folder)
		return err
	})
	return kernel, err
}

func newCachedWazeroKernel(module []byte, folder *os.Root) (Kernel, error) {
	cache, err := wazero.NewCompilationCacheWithDir(folder.Name())
	if err != nil {
		return nil, err
	}
	kernel, err := newWazeroKernel(module, wazero.NewRuntimeConfig().WithCompilationCache(cache))
	if err != nil {
		return nil, errors.Join(err, cache.Close(context.Background()))
	}
	kernel.cache = cache
	return kernel, nil
}

func inTemporaryFolder(use func(*os.Root) error) error {
	dir, err := os.MkdirTemp("", "tidepool-code-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	folder, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	return use(folder)
}
