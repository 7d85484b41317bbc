package crs

import (
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// maxWKTBytes is ten times the longest system in the EPSG dataset. It also bounds the nesting.
const maxWKTBytes = 64 << 10

// node is KEYWORD[value, …, CHILD[…], …] of Well-Known Text.
type node struct {
	keyword  string
	values   []string
	children []*node
}

var wktToken = regexp.MustCompile(`"(?:[^"]|"")*"|[\[\]()]|[^\s,\[\]()"]+`)

// parseWKT returns a node whose children are the text's systems: ESRI lists a vertical one after the other.
func parseWKT(text string) (*node, error) {
	errNotWKT := errors.New("it is not a coordinate system in Well-Known Text")
	if len(text) > maxWKTBytes {
		return nil, errNotWKT
	}
	open := []*node{{}}
	for _, token := range wktToken.FindAllString(text, -1) {
		top := open[len(open)-1]
		switch {
		case (token == "[" || token == "(") && len(top.values) > 0:
			last := len(top.values) - 1
			child := &node{keyword: strings.ToUpper(top.values[last])}
			top.values, top.children, open = top.values[:last], append(top.children, child), append(open, child)
		case (token == "]" || token == ")") && len(open) > 1:
			open = open[:len(open)-1]
		default:
			top.values = append(top.values, strings.Trim(token, `"`))
		}
	}
	if len(open) != 1 || len(open[0].values) > 0 {
		return nil, errNotWKT
	}
	return open[0], nil
}

// child returns the first child with one of the keywords, or nil. Like the other methods, it takes a nil node.
func (n *node) child(keywords ...string) *node {
	if all := n.all(keywords...); len(all) > 0 {
		return all[0]
	}
	return nil
}

func (n *node) all(keywords ...string) []*node {
	if n == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.children), func(c *node) bool { return !slices.Contains(keywords, c.keyword) })
}

// find returns the first node at any depth with one of the keywords, or nil.
func (n *node) find(keywords ...string) *node {
	if n == nil || slices.Contains(keywords, n.keyword) {
		return n
	}
	for _, child := range n.children {
		if found := child.find(keywords...); found != nil {
			return found
		}
	}
	return nil
}

func (n *node) text(index int) string {
	if n == nil || index >= len(n.values) {
		return ""
	}
	return n.values[index]
}

// number returns 0 for a value that is missing or is no number.
func (n *node) number(index int) float64 {
	number, err := strconv.ParseFloat(n.text(index), 64)
	if err != nil || number-number != 0 {
		return 0
	}
	return number
}

// plain returns a name as all dialects spell it.
func plain(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, strings.TrimPrefix(name, "D_"))
}
