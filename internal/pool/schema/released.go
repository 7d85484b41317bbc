package schema

import (
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// firstVersionWith returns the version of the rules from which a command may hold a field, or a value of an enum.
// A coordinator of an earlier release stops at what is new, so that may not be logged until the pool has raised its rules.
func firstVersionWith(name protoreflect.Name, number int32) uint32 {
	return firstVersion(func(r release) bool { return slices.Contains(r.added[name], number) })
}

// firstVersionReading is [firstVersionWith] for a version of contract.
// A coordinator that cannot read a job's contract refuses the job, which the others have taken.
func firstVersionReading(contractVersion int) uint32 {
	return firstVersion(func(r release) bool { return contractVersion <= r.newestContract })
}

func firstVersion(knows func(release) bool) uint32 {
	if at := slices.IndexFunc(releases, knows); at >= 0 {
		return releases[at].rules
	}
	return Version
}

// A release says what the commands of one released version of the rules can hold.
type release struct {
	rules          uint32
	newestContract int
	// added has the fields, and the values of enums, that the release before lacks.
	added map[protoreflect.Name][]int32
}

// releases starts at [OldestVersion]. Whatever is in none of them is new in [Version].
var releases = []release{
	{rules: 4, newestContract: 2, added: addedUpTo4},
	{rules: 5, newestContract: 3, added: addedIn5},
	{rules: 6, newestContract: 4, added: addedIn6},
}

var addedUpTo4 = map[protoreflect.Name][]int32{
	"Account":       {1, 2, 3, 4, 5, 6, 20},
	"AddBatch":      {1, 2},
	"ArchivedVotes": {1, 2},
	"Assurance":     {0, 1, 2},
	"Ban":           {1, 2},
	"Blob":          {1, 2, 3, 4, 5, 30, 60, 170},
	"Chunk":         {1, 2, 3},
	"Close":         {1, 2, 3, 4, 5},
	"Columns":       {1, 2},
	"Command":       {1, 2, 3, 4, 5, 6, 7, 10, 11, 12, 13, 14, 15, 16, 20, 21, 22, 23, 24, 30, 31, 32, 34, 35, 36, 40, 41, 42, 43, 50, 51, 52, 53, 54, 55, 56, 60, 70, 80, 110, 111, 112, 120, 121, 140, 141, 150, 170, 180},
	"Configure":     {1, 2, 3, 4},
	"Enrol":         {1, 2, 3},
	"Extent":        {1, 2, 3},
	"Fail":          {1, 2},
	"Failure":       {1, 2},
	"Finish":        {1, 2, 3, 4, 50, 51},
	"Fold":          {1, 2, 3, 50, 51},
	"Folds":         {1, 2},
	"Found":         {1, 2, 3},
	"Invitation":    {1, 2, 3, 4, 5, 6, 7, 8, 9, 25},
	"KeeperFault":   {1, 2, 3, 4},
	"KeyBan":        {1, 2},
	"Leave":         {1, 2},
	"Lose":          {1, 2},
	"Merge":         {1, 2, 50},
	"Merges":        {1, 2, 3},
	"Object":        {1, 2, 3, 50},
	"Order":         {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 25, 30, 40, 70, 120},
	"Origin":        {1, 2, 3},
	"Pack":          {1, 2, 3, 4, 5, 6},
	"Part":          {1, 2, 3, 4},
	"Recall":        {1, 2, 3, 4, 5},
	"Rescue":        {1, 2, 3},
	"Result":        {1, 2, 3},
	"Role":          {0, 1},
	"Settings":      {1, 2, 3, 4, 5, 6, 7, 70},
	"Stop":          {1, 2, 3, 4, 5},
	"Submit":        {1, 2, 60},
	"Subtree":       {1, 2, 3, 50},
	"Tail":          {1, 2},
	"Trim":          {1, 2, 3},
	"Vote":          {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 20, 21, 22, 25, 26, 27, 28, 29, 40, 41, 50, 51, 52},
	"Votes":         {1, 2},
	"Vouch":         {1, 2},
	"Witness":       {1, 2},
}

var addedIn5 = map[protoreflect.Name][]int32{
	"AddCrate":   {1, 2, 3, 4},
	"Assurance":  {3},
	"CheckKind":  {0, 1},
	"Checked":    {1, 2, 3, 4, 5, 6, 7},
	"Close":      {230, 231},
	"Command":    {200, 220, 221, 240, 241, 324, 360, 361},
	"Configure":  {240, 241},
	"Dissent":    {1, 2, 3, 4, 5},
	"Fork":       {1, 2},
	"LoseCrates": {1, 2, 3},
	"OpenSet":    {1, 2},
	"Order":      {240, 241, 242, 243, 310, 360, 361, 380},
	"Reading":    {1, 2},
	"Searched":   {1, 2},
	"Set":        {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12},
	"SetKind":    {0, 1},
	"StopSet":    {1, 2, 3, 4},
	"Submit":     {240},
	"Vote":       {15, 220, 230},
}

var addedIn6 = map[protoreflect.Name][]int32{
	"Absence":         {1, 2},
	"Account":         {720},
	"AddedReader":     {1, 2},
	"ArchivedVotes":   {700, 701},
	"Ban":             {3},
	"Carried":         {1, 2},
	"CheckKind":       {2},
	"Checked":         {420, 430, 431},
	"Command":         {460, 480, 700, 720},
	"Configure":       {400},
	"KeyBan":          {3},
	"LoseCrates":      {4},
	"ReadersProgress": {1, 2},
	"Recall":          {700},
	"Set":             {13, 14, 15, 16, 17, 18, 19, 20, 21},
	"Upheld":          {1, 2, 3, 4},
	"Votes":           {430},
}
