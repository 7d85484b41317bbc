package schema

import "google.golang.org/protobuf/reflect/protoreflect"

// firstVersion lists the fields, and the values of enums, that a command may hold
// under version 1 of the rules. A coordinator of release 0.2.0 passes over any other
// without a word, so none may be logged until the pool has raised its rules.
var firstVersion = map[protoreflect.Name][]int32{
	"Account":    {1, 2, 3, 4, 5},
	"Ban":        {1, 2},
	"Blob":       {1, 2, 3, 4, 5},
	"Chunk":      {1, 2, 3},
	"Command":    {1, 2, 3, 4, 5, 6, 7, 10, 11, 12, 13, 14, 15, 16, 20, 21, 22, 23, 30, 31, 32, 34, 35, 36, 40},
	"Configure":  {1, 2, 3},
	"Enrol":      {1, 2, 3},
	"Fail":       {1, 2},
	"Failure":    {1, 2},
	"Finish":     {1, 2, 3, 4},
	"Fold":       {1, 2, 3},
	"Folds":      {1, 2},
	"Found":      {1, 2},
	"Invitation": {1, 2, 3, 4, 5, 6, 7, 8, 9},
	"Order":      {1, 2, 3, 4, 5, 6, 7, 8, 9, 10},
	"Part":       {1, 2, 3, 4},
	"Result":     {1, 2, 3},
	"Settings":   {1, 2, 3, 4, 5, 6},
	"Submit":     {1, 2},
	"Tail":       {1, 2},
	"Vote":       {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12},
	"Votes":      {1, 2},

	"Assurance": {0, 1, 2},
	"Role":      {0, 1},
}
