//go:build !linux

package agent

func dropCodePages() {}
