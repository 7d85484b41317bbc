// Package tomltext decodes TOML as people's editors save it, and says where it is wrong.
package tomltext

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tidepool-compute/tidepool/internal/atomicfile"
)

// Decode fills into from text, which may be UTF-16 or have a byte order mark.
// A key that into lacks is an error, though the other keys are still decoded.
func Decode(text []byte, into any) error {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil {
		return err
	}
	// Line endings must not reach a value through a text of several lines.
	text = bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n"))
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(into)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if broken, ok := errors.AsType[*toml.DecodeError](err); ok {
		reason := strings.TrimPrefix(broken.Error(), "toml: ")
		if mismatch.MatchString(reason) {
			return kindError(broken, reason, reflect.TypeOf(into))
		}
		return syntaxError(broken, reason, text)
	}
	return err
}

// ReadFile is [Decode] for a file.
func ReadFile(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := Decode(text, into); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// WriteFile replaces a file in one step.
func WriteFile(path string, value any, mode os.FileMode) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text, mode)
}
