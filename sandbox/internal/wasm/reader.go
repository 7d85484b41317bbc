package wasm

import (
	"errors"
	"fmt"
	"unicode/utf8"
)

// A refusal unwinds the decoder or the validator, up to catch.
type refusal struct{ error }

// catch is deferred by each exported function that may refuse.
func catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case refusal:
		*err = r.error
	default:
		panic(r)
	}
}

func invalid(format string, args ...any) {
	panic(refusal{fmt.Errorf("is not valid WebAssembly: "+format, args...)})
}

func unsupported(feature string) {
	panic(refusal{errors.New("uses " + feature + ", which the sandbox does not allow")})
}

func checkLimit(n, limit uint64, what string) {
	if n > limit {
		panic(refusal{fmt.Errorf("has %d %s, and the limit is %d", n, what, limit)})
	}
}

// item returns the element that a module names by its index.
func item[T any](list []T, index uint32, what string) T {
	if uint64(index) >= uint64(len(list)) {
		invalid("there is no %s %d", what, index)
	}
	return list[index]
}

// A reader consumes the binary format from the front.
type reader struct{ rest []byte }

func (r *reader) done() bool { return len(r.rest) == 0 }

func (r *reader) bytes(n uint32) []byte {
	if uint64(n) > uint64(len(r.rest)) {
		invalid("it ends too early")
	}
	taken := r.rest[:n:n]
	r.rest = r.rest[n:]
	return taken
}

func (r *reader) byte() byte { return r.bytes(1)[0] }

func (r *reader) sized() []byte { return r.bytes(r.u32()) }

func (r *reader) name() string {
	name := r.sized()
	if !utf8.Valid(name) {
		invalid("a name is not UTF-8")
	}
	return string(name)
}

func (r *reader) u32() uint32 {
	var value uint32
	for shift := 0; ; shift += 7 {
		b := r.byte()
		if shift == 28 && b > 0x0f {
			invalid("an integer is too long")
		}
		value |= uint32(b&0x7f) << shift
		if b < 0x80 {
			return value
		}
	}
}

func (r *reader) signed(bits int) int64 {
	var value int64
	for shift := 0; ; shift += 7 {
		b := r.byte()
		if left := bits - shift; left <= 7 {
			// The last byte's spare bits must repeat the sign.
			if spare := b >> (left - 1); spare != 0 && spare != 0x7f>>(left-1) {
				invalid("an integer is too long")
			}
		}
		value |= int64(b&0x7f) << shift
		if b < 0x80 {
			if b&0x40 != 0 {
				value |= -1 << (shift + 7)
			}
			return value
		}
	}
}

// list reads a counted list. It grows with the items that are really there, so
// a false count allocates nothing.
func list[T any](r *reader, limit uint64, what string, read func() T) []T {
	count := r.u32()
	checkLimit(uint64(count), limit, what)
	var items []T
	for range count {
		items = append(items, read())
	}
	return items
}

func (r *reader) valueType() Type {
	t := Type(r.byte())
	switch {
	case t >= V128 && t <= I32, t.isReference():
	case t == 0x6f:
		unsupported("externref") // WASI has no use for it, and wasmtime would want a heap for it
	case t == 0x69 || t == 0x74:
		unsupported(exceptions)
	case t >= 0x63 && t <= 0x73:
		unsupported(typedReferences)
	default:
		invalid("there is no type %#x", byte(t))
	}
	return t
}

func (r *reader) referenceType() Type {
	t := r.valueType()
	if !t.isReference() {
		invalid("%v is not a reference type", t)
	}
	return t
}
