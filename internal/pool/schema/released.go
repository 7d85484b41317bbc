package schema

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// A coordinator of the last release stops at what it does not know, so that may not be logged until the pool has raised its rules.

// newestReleasedContract is the last version of contract that it reads. It would refuse a later one's job, which the others have taken.
const newestReleasedContract = 4

// isReleased reports whether the commands of [OldestVersion] can hold a field, or a value of an enum. Any other is new in [Version].
func isReleased(name protoreflect.Name, number int32) bool {
	return slices.Contains(released[name], number)
}

var released = map[protoreflect.Name][]int32{
	"Absence":         {1, 2},
	"Account":         {1, 2, 3, 4, 5, 6, 20, 720},
	"AddBatch":        {1, 2},
	"AddCrate":        {1, 2, 3, 4},
	"AddedReader":     {1, 2},
	"ArchivedVotes":   {1, 2, 700, 701},
	"Assurance":       {0, 1, 2, 3},
	"Ban":             {1, 2, 3},
	"Blob":            {1, 2, 3, 4, 5, 30, 60, 170},
	"Carried":         {1, 2},
	"CheckKind":       {0, 1, 2},
	"Checked":         {1, 2, 3, 4, 5, 6, 7, 420, 430, 431},
	"Chunk":           {1, 2, 3},
	"Close":           {1, 2, 3, 4, 5, 230, 231},
	"Columns":         {1, 2},
	"Command":         {1, 2, 3, 4, 5, 6, 7, 10, 11, 12, 13, 14, 15, 16, 20, 21, 22, 23, 24, 30, 31, 32, 34, 35, 36, 40, 41, 42, 43, 50, 51, 52, 53, 54, 55, 56, 60, 70, 80, 110, 111, 112, 120, 121, 140, 141, 150, 170, 180, 200, 220, 221, 240, 241, 324, 360, 361, 460, 480, 700, 720},
	"Configure":       {1, 2, 3, 4, 240, 241, 400},
	"Dissent":         {1, 2, 3, 4, 5},
	"Enrol":           {1, 2, 3},
	"Extent":          {1, 2, 3},
	"Fail":            {1, 2},
	"Failure":         {1, 2},
	"Finish":          {1, 2, 3, 4, 50, 51},
	"Fold":            {1, 2, 3, 50, 51},
	"Folds":           {1, 2},
	"Fork":            {1, 2},
	"Found":           {1, 2, 3},
	"Invitation":      {1, 2, 3, 4, 5, 6, 7, 8, 9, 25},
	"KeeperFault":     {1, 2, 3, 4},
	"KeyBan":          {1, 2, 3},
	"Leave":           {1, 2},
	"Lose":            {1, 2},
	"LoseCrates":      {1, 2, 3, 4},
	"Merge":           {1, 2, 50},
	"Merges":          {1, 2, 3},
	"Object":          {1, 2, 3, 50},
	"OpenSet":         {1, 2},
	"Order":           {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 25, 30, 40, 70, 120, 240, 241, 242, 243, 310, 360, 361, 380},
	"Origin":          {1, 2, 3},
	"Pack":            {1, 2, 3, 4, 5, 6},
	"Part":            {1, 2, 3, 4},
	"ReadersProgress": {1, 2},
	"Reading":         {1, 2},
	"Recall":          {1, 2, 3, 4, 5, 700},
	"Rescue":          {1, 2, 3},
	"Result":          {1, 2, 3},
	"Role":            {0, 1},
	"Searched":        {1, 2},
	"Set":             {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21},
	"SetKind":         {0, 1},
	"Settings":        {1, 2, 3, 4, 5, 6, 7, 70},
	"Stop":            {1, 2, 3, 4, 5},
	"StopSet":         {1, 2, 3, 4},
	"Submit":          {1, 2, 60, 240},
	"Subtree":         {1, 2, 3, 50},
	"Tail":            {1, 2},
	"Trim":            {1, 2, 3},
	"Upheld":          {1, 2, 3, 4},
	"Vote":            {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 15, 20, 21, 22, 25, 26, 27, 28, 29, 40, 41, 50, 51, 52, 220, 230},
	"Votes":           {1, 2, 430},
	"Vouch":           {1, 2},
	"Witness":         {1, 2},
}
