package wasi

import (
	"crypto/sha256"
	"encoding/binary"
)

func (s *System) putSizes(list [][]byte, a *Args) Errno {
	size := len(list)
	for _, text := range list {
		size += len(text)
	}
	s.put32(a.u32(0), uint32(len(list)))
	return s.put32(a.u32(1), uint32(size))
}

func (s *System) putStrings(list [][]byte, a *Args) Errno {
	pointers, next := a.u32(0), a.u32(1)
	for i, text := range list {
		s.put32(pointers+4*uint32(i), next)
		place := s.at(next, uint32(len(text))+1)
		place[copy(place, text)] = 0
		next += uint32(len(place))
	}
	return success
}

func (s *System) procExit(a *Args) Errno {
	if code := a.u32(0); code != 0 {
		fail("exited with code %d", code)
	}
	panic(ending(""))
}

// randomGet goes on with the stream whose nth block is
//
//	SHA-256("tidepool/1/random/" ‖ shard seed ‖ n as 8 big-endian bytes)
func (s *System) randomGet(a *Args) Errno {
	var buffer [64]byte
	prefix := append(append(buffer[:0], "tidepool/1/random/"...), s.seed[:]...)
	for rest := s.at(a.u32(0), a.u32(1)); len(rest) > 0; {
		block := sha256.Sum256(binary.BigEndian.AppendUint64(prefix, s.randomBytes/sha256.Size))
		n := copy(rest, block[s.randomBytes%sha256.Size:])
		rest, s.randomBytes = rest[n:], s.randomBytes+uint64(n)
	}
	return success
}
