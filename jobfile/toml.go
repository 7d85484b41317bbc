package jobfile

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A table reads a TOML table, and keeps the file's first error in the analyst's
// terms. Decoding into a struct would speak of Go types, and take "Seed" for "seed".
// An absent key reads as zero.
type table struct {
	prefix string
	values map[string]any
	err    *error
}

func (t table) fail(format string, args ...any) {
	if *t.err == nil {
		*t.err = fmt.Errorf(format, args...)
	}
}

// refuse says what the key should have been, unless it is absent.
func (t table) refuse(key, want string) {
	var got string
	switch value := t.values[key].(type) {
	case nil:
		return
	case string:
		got = fmt.Sprintf("%.60q", value)
	case map[string]any:
		got = "a table"
	case []any:
		got = "a list"
	case float64:
		got = fmt.Sprintf("the decimal number %v", value)
	default:
		got = fmt.Sprint(value)
	}
	t.fail("%s is %s, but must be %s", t.name(key), got, want)
}

func (t table) name(key string) string { return t.prefix + escape(key) }

// escape shortens text from the file, and spells out its control characters.
func escape(text string) string {
	quoted := fmt.Sprintf("%.220q", text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

func (t table) keys() []string { return slices.Sorted(maps.Keys(t.values)) }

func (t table) allow(keys ...string) {
	for _, key := range t.keys() {
		if !slices.Contains(keys, key) {
			t.fail("unknown key %s (the keys here are %s)", t.name(key), strings.Join(keys, ", "))
		}
	}
}

func (t table) require(keys ...string) {
	for _, key := range keys {
		if t.values[key] == nil {
			t.fail("%s is missing", t.name(key))
		}
	}
}

func (t table) table(key string) table {
	values, ok := t.values[key].(map[string]any)
	if !ok {
		t.refuse(key, "a table, under the line ["+t.name(key)+"]")
	}
	return table{t.name(key) + ".", values, t.err}
}

func (t table) text(key string) string {
	text, ok := t.values[key].(string)
	if !ok {
		t.refuse(key, "a text in quotes")
	}
	return text
}

func (t table) texts(key string) (texts []string) {
	list, ok := t.values[key].([]any)
	if !ok {
		t.refuse(key, `a list of texts, such as ["--years", "100"]`)
	}
	for i, item := range list {
		text, ok := item.(string)
		if !ok {
			t.fail("%s: item %d must be a text in quotes", t.name(key), i+1)
		}
		texts = append(texts, text)
	}
	return texts
}

func (t table) shards(key string) (shards []uint64) {
	list, _ := t.values[key].([]any)
	for _, item := range list {
		if shard, ok := item.(int64); ok && shard >= 0 {
			shards = append(shards, uint64(shard))
		}
	}
	if t.values[key] != nil && (len(shards) == 0 || len(shards) < len(list)) {
		t.fail("%s must list one or more shards by their indices, such as [700, 1300]", t.name(key))
	}
	return shards
}

func (t table) count(key string, limit int64) uint64 { return t.between(key, 1, limit) }

func (t table) between(key string, least, limit int64) uint64 {
	count, isWhole := t.values[key].(int64)
	if decimal, ok := t.values[key].(float64); ok && decimal == float64(int64(decimal)) {
		count, isWhole = int64(decimal), true // such as 2e6
	}
	if !isWhole || count < least || count > limit {
		t.refuse(key, fmt.Sprintf("a whole number from %d to %d", least, limit))
		return 0
	}
	return uint64(count)
}

func (t table) flag(key string) bool {
	value, ok := t.values[key].(bool)
	if !ok {
		t.refuse(key, "true or false")
	}
	return value
}
