//go:build !cgo

package agent

func trimCHeap() {}

func prepareCHeap() {}
