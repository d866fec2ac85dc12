package wire

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"sync"
)

// One byte of CBOR can stand for a struct of a kilobyte, and the decoder makes
// room for an array before it reads the elements. So large input is measured
// against its type first.
const (
	measureAbove = 16 << 10
	// Decoding takes at most baseFootprint, plus footprintPerByte for each byte of input.
	baseFootprint    = 16 << 20
	footprintPerByte = 16
)

// A meter reads well-formed CBOR, and adds up the memory that decoding it would take.
type meter struct {
	Reader
	bytes uint64
}

var untyped = reflect.TypeFor[struct{}]()

// item reads one value of type t, and returns its argument: a number or a length.
func (m *meter) item(t reflect.Type) uint64 {
	for ; t.Kind() == reflect.Pointer; t = t.Elem() {
		m.bytes += meteredSize(t.Elem())
	}
	major, n := m.head()
	switch kind := t.Kind(); {
	case major == majorBytes || major == majorText:
		m.take(n)
	case major == majorArray && (kind == reflect.Slice || kind == reflect.Array):
		m.bytes += n * meteredSize(t.Elem())
		for range n {
			m.item(t.Elem())
		}
	case major == majorArray:
		for i := range n {
			m.item(fieldOf(t, i))
		}
	case major == majorMap:
		for range n {
			m.item(fieldOf(t, m.item(untyped)))
		}
	}
	return n
}

var meteredSizes sync.Map // by reflect.Type

// meteredSize leaves out the fields that are tagged meter:"-". The meter decides which entries are valid, so a field
// that a released type gains must have that tag, or what an earlier release stored would become unreadable.
func meteredSize(t reflect.Type) uint64 {
	size := uint64(t.Size())
	if t.Kind() != reflect.Struct {
		return size
	}
	if cached, ok := meteredSizes.Load(t); ok {
		return cached.(uint64)
	}
	for field := range t.Fields() {
		if own := uint64(field.Type.Size()); field.Tag.Get("meter") == "-" {
			size -= max(own, uint64(t.Align()))
		} else {
			size -= own - meteredSize(field.Type)
		}
	}
	meteredSizes.Store(t, size)
	return size
}

var fieldTypes sync.Map // a struct's reflect.Type to its fields', by key or else by place

func fieldOf(t reflect.Type, key uint64) reflect.Type {
	if t.Kind() != reflect.Struct {
		return untyped
	}
	cached, ok := fieldTypes.Load(t)
	if !ok {
		fields := map[uint64]reflect.Type{}
		for field := range t.Fields() {
			name, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if number, err := strconv.ParseUint(name, 10, 64); err == nil {
				fields[number] = field.Type
			} else if field.IsExported() {
				fields[uint64(len(fields))] = field.Type
			}
		}
		cached, _ = fieldTypes.LoadOrStore(t, fields)
	}
	if field := cached.(map[uint64]reflect.Type)[key]; field != nil {
		return field
	}
	return untyped
}

// Measure refuses data that would take far more memory as a T than its length.
func Measure[T any](data []byte) error { return measure(data, reflect.TypeFor[T]()) }

func measure(data []byte, t reflect.Type) error {
	if len(data) <= measureAbove || decoder.Wellformed(data) != nil {
		return nil //nolint:nilerr // the decoder names what is wrong, before it allocates
	}
	m := meter{Reader: Reader{rest: data}}
	m.item(t)
	if m.bytes > baseFootprint+footprintPerByte*uint64(len(data)) {
		return fmt.Errorf("%w: it would take far more memory than its %d bytes", ErrOversized, len(data))
	}
	return m.Close()
}
