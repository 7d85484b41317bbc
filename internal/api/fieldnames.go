package api

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// misspeltField returns a key of a body that names a field only in another case, or else "". Package json takes
// such a key, and lets a stray "Shards" override "shards". The body must be valid, and have been decoded into that type.
func misspeltField(body json.RawMessage, into reflect.Type) string {
	return misspeltIn(jsontext.NewDecoder(bytes.NewBuffer(body)), into)
}

// misspeltIn reads one value, unless it finds such a key.
func misspeltIn(body *jsontext.Decoder, into reflect.Type) (key string) {
	for into.Kind() == reflect.Pointer {
		into = into.Elem()
	}
	isList := body.PeekKind() == '[' && into.Kind() == reflect.Slice
	hasKeys := body.PeekKind() == '{' && (into.Kind() == reflect.Struct || into.Kind() == reflect.Map)
	if !isList && !hasKeys {
		_ = body.SkipValue() // a valid body gives no errors
		return ""
	}
	_, _ = body.ReadToken()
	for key == "" && !slices.Contains([]jsontext.Kind{']', '}', 0}, body.PeekKind()) {
		if isList {
			key = misspeltIn(body, into.Elem())
			continue
		}
		name, _ := body.ReadToken()
		key = name.String()
		if of := memberType(into, key); of != nil {
			key = misspeltIn(body, of)
		}
	}
	_, _ = body.ReadToken()
	return key
}

// fieldsByType spares each key of a body a walk through its struct.
var fieldsByType sync.Map

// memberType returns that of a map's values, or of the field of a struct with just that name in JSON, or nil.
func memberType(of reflect.Type, key string) reflect.Type {
	if of.Kind() == reflect.Map {
		return of.Elem()
	}
	fields, known := fieldsByType.Load(of)
	if !known {
		fields, _ = fieldsByType.LoadOrStore(of, reflect.VisibleFields(of))
	}
	for _, field := range fields.([]reflect.StructField) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name == key || name == "" && strings.EqualFold(field.Name, key) {
			return field.Type
		}
	}
	return nil
}
