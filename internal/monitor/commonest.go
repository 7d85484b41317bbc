package monitor

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Commonest keeps so many kinds, and adds the rest up as "other". Agents name the kinds, so it makes each valid UTF-8.
func Commonest(counts map[string]int, most int) map[string]int {
	kinds := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	kept := map[string]int{}
	for rank, kind := range kinds {
		if rank < most {
			kept[strings.ToValidUTF8(kind, "?")] += counts[kind]
		} else {
			kept["other"] += counts[kind]
		}
	}
	return kept
}
