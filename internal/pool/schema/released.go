package schema

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// firstVersionWith returns the version of the rules from which a command may hold a field, or a value of an enum.
// A coordinator of an earlier release stops at it, so it may not be logged until the pool has raised its rules that far.
func firstVersionWith(name protoreflect.Name, number int32) uint32 {
	for version, added := range released {
		if slices.Contains(added[name], number) {
			return version
		}
	}
	return Version
}

// released lists what each released version added to commands. Whatever is not here is new in [Version].
var released = map[uint32]map[protoreflect.Name][]int32{
	OldestVersion: {
		"Account":    {1, 2, 3, 4, 5, 6, 20},
		"Ban":        {1, 2},
		"Blob":       {1, 2, 3, 4, 5, 30},
		"Chunk":      {1, 2, 3},
		"Close":      {1, 2, 3, 4},
		"Columns":    {1, 2},
		"Command":    {1, 2, 3, 4, 5, 6, 7, 10, 11, 12, 13, 14, 15, 16, 20, 21, 22, 23, 24, 30, 31, 32, 34, 35, 36, 40, 41, 42, 43, 50, 51, 52, 55, 56, 60, 70, 80},
		"Configure":  {1, 2, 3, 4},
		"Enrol":      {1, 2, 3},
		"Extent":     {1, 2, 3},
		"Fail":       {1, 2},
		"Failure":    {1, 2},
		"Finish":     {1, 2, 3, 4},
		"Fold":       {1, 2, 3},
		"Folds":      {1, 2},
		"Found":      {1, 2, 3},
		"Invitation": {1, 2, 3, 4, 5, 6, 7, 8, 9, 25},
		"Lose":       {1, 2},
		"Merge":      {1, 2},
		"Merges":     {1, 2, 3},
		"Object":     {1, 2, 3},
		"Order":      {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 25, 30, 70},
		"Pack":       {1, 2, 3, 4, 5, 6},
		"Part":       {1, 2, 3, 4},
		"Result":     {1, 2, 3},
		"Settings":   {1, 2, 3, 4, 5, 6, 70},
		"Stop":       {1, 2, 3},
		"Submit":     {1, 2},
		"Subtree":    {1, 2, 3},
		"Tail":       {1, 2},
		"Vote":       {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 21, 22, 25, 26, 27, 28, 29},
		"Votes":      {1, 2},
		"Vouch":      {1, 2},

		"Assurance": {0, 1, 2},
		"Role":      {0, 1},
	},
	3: {
		"AddBatch":    {1, 2},
		"Blob":        {60},
		"Command":     {53, 54},
		"Finish":      {50, 51},
		"Fold":        {50, 51},
		"KeeperFault": {1, 2, 3, 4},
		"Merge":       {50},
		"Object":      {50},
		"Order":       {40},
		"Settings":    {7},
		"Stop":        {4},
		"Submit":      {60},
		"Subtree":     {50},
		"Vote":        {40, 50, 51, 52},
		"Witness":     {1, 2},
	},
}
