//go:build !linux

package loopback

func holdForks() (release func()) { return func() {} }
