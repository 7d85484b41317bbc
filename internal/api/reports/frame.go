package reports

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"html"
	"io"
	"regexp"
	"strings"

	"github.com/tidepool-compute/tidepool/client"
)

// framePage puts the pool's own words above a report. The report is the value of an attribute, so
// it is a document of its own, and none of its styles can hide or change those words.
const framePage = `<!doctype html><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>Unchecked report</title>
<style>@media print { iframe { display: none } .paper { display: flow-root } }
@media screen { .paper { display: none } body { height: 100vh; display: flex; flex-direction: column } }</style>
<body style="margin: 0">` + uncheckedNotice + `
<iframe sandbox title="The analyst's report" style="flex: 1; border: 0" srcdoc="`

// paperCopy begins a second copy, since a browser prints only what a frame shows. It is a shadow tree, which keeps its
// styles to itself, in a box that holds even fixed elements and clips them. That would not do on a screen, where a click
// can lift a popover over everything. A browser that lacks such trees prints the sentence instead.
const paperCopy = `"></iframe>
<div class="paper" style="transform: scale(1); overflow-y: clip; min-height: 50vh"><div>
To print this report, download it from its job's page, and print that file.
<template shadowrootmode="open"><style>report-html, report-body { display: block }</style><report-html><report-body>`

func writeFramed(w io.Writer, job client.Job, report io.ReadSeeker) error {
	out := bufio.NewWriter(w) // which keeps its first error for Flush
	_, _ = fmt.Fprintf(out, framePage, html.EscapeString(job.Analyst), job.Noun(), job.ID)
	if _, err := io.Copy(attributeWriter{out}, report); err != nil {
		return err
	}
	if _, err := report.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, _ = out.WriteString(paperCopy)
	return cmp.Or(writeForPaper(out, report), out.Flush())
}

var inAttribute = strings.NewReplacer("&", "&amp;", `"`, "&quot;")

type attributeWriter struct{ io.Writer }

func (w attributeWriter) Write(text []byte) (int, error) {
	_, err := inAttribute.WriteString(w.Writer, string(text))
	return len(text), err
}

var (
	// By HTML's rules of parsing, nothing ends a template but its end tag. So a report's own templates are given the
	// name of another element that shows nothing. The notice's safety rests on this pattern alone.
	templateTag = regexp.MustCompile(`(?i)^(</?)template`)
	// A shadow tree has no root and no body, so their rules go to the elements that stand in for them.
	styleTag     = regexp.MustCompile(`(?i)^<style`)
	pageSelector = regexp.MustCompile(`(?i)([\s,{}>])(html|body)\b`)
)

// writeForPaper writes a report as the content of [paperCopy]'s template.
func writeForPaper(w io.Writer, report io.Reader) error {
	pieces := bufio.NewScanner(report)
	pieces.Buffer(nil, maxPieceBytes)
	pieces.Split(beforeEachTag)
	for pieces.Scan() {
		piece := templateTag.ReplaceAll(pieces.Bytes(), []byte("${1}noembed"))
		if styleTag.Match(piece) {
			piece = pageSelector.ReplaceAll(bytes.ReplaceAll(piece, []byte(":root"), []byte("html")), []byte("${1}report-$2"))
		}
		if _, err := w.Write(piece); err != nil {
			return err
		}
	}
	return pieces.Err()
}

// maxPieceBytes holds a large style sheet.
const maxPieceBytes = 1 << 20

// beforeEachTag splits a text so that a "<" is only ever first in a piece, with the name that follows it.
func beforeEachTag(data []byte, atEOF bool) (int, []byte, error) {
	if len(data) == 0 {
		return 0, nil, nil
	}
	if end := 1 + bytes.IndexByte(data[1:], '<'); end > 0 {
		return end, data[:end], nil
	}
	if atEOF || len(data) >= maxPieceBytes {
		return len(data), data, nil
	}
	return 0, nil, nil
}
