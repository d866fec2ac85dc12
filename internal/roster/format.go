package roster

import (
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"qmesh/internal/wire"
)

// LatestFormat is the newest format of the log that this build reads, and the one in which a new log starts.
const LatestFormat = 2

// ErrOldFormat refuses a change that the log's format cannot hold.
const ErrOldFormat wire.Refusal = "old-format"

// format1 holds the highest CBOR key that format 1 gave each type in a change.
// Any field with a higher key belongs to format 2.
var format1 = map[reflect.Type]int{
	reflect.TypeFor[Change]():      16,
	reflect.TypeFor[NetworkEdit](): 3,
	reflect.TypeFor[Member]():      8,
	reflect.TypeFor[MemberEdit]():  8,
	reflect.TypeFor[Rule]():        4,
	reflect.TypeFor[Selector]():    4,
}

// Format returns the format of the entry that made r. No later entry has a lower one.
func (r *Roster) Format() uint64 { return max(1, r.settings.Format) }

// NeedsFormat returns the lowest format of an entry that can hold the change.
func (c *Change) NeedsFormat() uint64 {
	if usesLaterField(reflect.ValueOf(c)) {
		return max(2, c.Format)
	}
	return 1
}

// CheckFormat refuses a change that needs a later format than r's, unless it is the switch to that format.
func (r *Roster) CheckFormat(c *Change) error {
	if needs := c.NeedsFormat(); needs > max(r.Format(), c.Format) {
		return fmt.Errorf("%w: this needs format %d of the log, which is in format %d", ErrOldFormat, needs, r.Format())
	}
	return nil
}

func usesLaterField(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.Pointer:
		return !v.IsNil() && usesLaterField(v.Elem())
	case reflect.Slice:
		for i := range v.Len() {
			if usesLaterField(v.Index(i)) {
				return true
			}
		}
	case reflect.Struct:
		last, known := format1[v.Type()]
		for i := 0; known && i < v.NumField(); i++ {
			field := v.Field(i)
			if omitted(field) {
				continue
			}
			if cborKey(v.Type().Field(i)) > last || usesLaterField(field) {
				return true
			}
		}
	default:
	}
	return false
}

func omitted(v reflect.Value) bool { return v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0 }

// cborKey is 0 for a field that is not encoded.
func cborKey(f reflect.StructField) int {
	name, _, _ := strings.Cut(f.Tag.Get("cbor"), ",")
	key, _ := strconv.Atoi(name)
	return key
}

func (d *draft) changeFormat(format uint64) error {
	switch {
	case format == 0 || format == d.Format():
	case format < d.Format():
		return fmt.Errorf("%w: a log never returns to an earlier format", ErrInvalid)
	case format > LatestFormat:
		return fmt.Errorf("%w: this build knows formats up to %d", wire.ErrNeedsUpgrade, LatestFormat)
	default:
		d.settings.Format = format
	}
	return nil
}
