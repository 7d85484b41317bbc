package tomltext

import (
	"cmp"
	"encoding"
	"fmt"
	"reflect"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

// givenKinds has the library's words for kinds of value, and ours. It has several more for dates and times.
var givenKinds = map[string]string{
	"string": "a text", "integer": "a whole number", "float": "a fraction", "boolean": "true or false",
	"array": "a list", "array table": "a list of tables", "table": "a table", "inline table": "a table",
}

// mismatch matches the library's reasons for a value of the wrong kind, which end with the name of a Go type.
var mismatch = regexp.MustCompile(`^cannot (?:decode TOML|store an?) (.+?) (?:into|in) `)

// kindError says "has", since the value at fault may lie within the key's list or inline table.
func kindError(broken *toml.DecodeError, reason string, into reflect.Type) error {
	line, _ := broken.Position()
	given := cmp.Or(givenKinds[mismatch.FindStringSubmatch(reason)[1]], "a date or time")
	needed := describe(typeNamed(reason, into, map[reflect.Type]bool{}))
	return fmt.Errorf("line %d: this key takes another kind of value: %q has %s where %s is needed",
		line, strings.Join(broken.Key(), "."), given, needed)
}

// typeNamed returns the type within t, or t itself, that reason ends with. It returns nil if there is none.
func typeNamed(reason string, t reflect.Type, seen map[reflect.Type]bool) reflect.Type {
	if seen[t] {
		return nil
	}
	seen[t] = true
	// Of a table's header, the library names only the type's kind.
	if strings.HasSuffix(reason, " "+t.String()) || strings.HasSuffix(reason, " a "+t.Kind().String()) {
		return t
	}
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return typeNamed(reason, t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			if named := typeNamed(reason, field.Type, seen); named != nil {
				return named
			}
		}
	}
	return nil
}

func describe(t reflect.Type) string {
	if t == nil {
		return "something else"
	}
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.Pointer:
		return describe(t.Elem())
	case t.Kind() == reflect.String || reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()):
		return "a text in quotes"
	case t.Kind() == reflect.Bool:
		return "true or false"
	case zero.CanInt() || zero.CanUint():
		return "a whole number"
	case zero.CanFloat():
		return "a number"
	case t.Kind() == reflect.Slice || t.Kind() == reflect.Array:
		return "a list"
	}
	return "a table"
}
