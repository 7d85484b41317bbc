package api

import (
	"encoding/json"
	"reflect"
	"strings"
	"sync"
)

// misspeltField returns a key of a body that names a field only in another case, or else "". Package json takes
// such a key, and lets a stray "Shards" override "shards". The body must have been decoded into that type.
func misspeltField(body json.RawMessage, into reflect.Type) string {
	var items []json.RawMessage
	var members map[string]json.RawMessage
	switch into.Kind() {
	case reflect.Pointer:
		return misspeltField(body, into.Elem())
	case reflect.Slice:
		_ = json.Unmarshal(body, &items) // it fails only for a type that decodes itself, which has no fields
	case reflect.Struct, reflect.Map:
		_ = json.Unmarshal(body, &members)
	default:
	}
	for _, item := range items {
		if key := misspeltField(item, into.Elem()); key != "" {
			return key
		}
	}
	for key, member := range members {
		if of := memberType(into, key); of != nil {
			key = misspeltField(member, of)
		}
		if key != "" {
			return key
		}
	}
	return ""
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
