package roster

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"qmesh/internal/base/wire"
)

// LatestFormat is the format in which a new log starts, and to which the tools advise switching.
const LatestFormat = 6

// MaxFormat is the newest format of the log that this build reads.
const MaxFormat = 6

// ReplyKeyFormat is the first format whose devices all read a question that names a key for its answer: see package reply.
const ReplyKeyFormat = 6

// MergeFormat is the first format in which no bulk edit alters what an unrelated change does, and no restriction is dropped.
const MergeFormat = 5

func (r *Roster) mergesExactly() bool { return r.trial || r.Format() >= MergeFormat }

// ErrOldFormat refuses a change that the log's format cannot hold.
const ErrOldFormat wire.Refusal = "old-format"

// lastKeys holds the highest CBOR key that formats 1 to 5 gave each type in a change.
// Any field with a higher key belongs to a later format.
var lastKeys = map[reflect.Type][5]int{
	reflect.TypeFor[Change]():      {16, 60, 70, 123, 141},
	reflect.TypeFor[Delegation]():  {8, 8, 8, 8, 8}, // of which Change has one from format 4 on
	reflect.TypeFor[NetworkEdit](): {3, 8, 8, 8, 8},
	reflect.TypeFor[Member]():      {8, 8, 9, 12, 12},
	reflect.TypeFor[MemberEdit]():  {8, 8, 9, 11, 11},
	reflect.TypeFor[Rule]():        {4, 4, 4, 7, 7},
	reflect.TypeFor[Selector]():    {4, 4, 5, 5, 5},
}

// Format returns the format of the entry that made r. No later entry has a lower one.
func (r *Roster) Format() uint64 { return max(1, r.settings.Format) }

// NeedsFormat returns the lowest format of an entry that can hold the change.
func (c *Change) NeedsFormat() uint64 { return max(formatOf(reflect.ValueOf(c)), c.Format) }

// CheckFormat refuses a change that needs a later format than r's, unless it is the switch to that format.
func (r *Roster) CheckFormat(c *Change) error {
	if needs := c.NeedsFormat(); needs > max(r.Format(), c.Format) {
		return fmt.Errorf("%w: this needs format %d of the log, which is in format %d", ErrOldFormat, needs, r.Format())
	}
	return nil
}

// formatOf returns the first format that has every field which v uses.
func formatOf(v reflect.Value) uint64 {
	format := uint64(1)
	switch v.Kind() {
	case reflect.Pointer:
		return formatOf(v.Elem())
	case reflect.Slice:
		for i := range v.Len() {
			format = max(format, formatOf(v.Index(i)))
		}
	case reflect.Struct:
		last, known := lastKeys[v.Type()]
		for i := 0; known && i < v.NumField(); i++ {
			if field := v.Field(i); !omitted(field) {
				earlier, _ := slices.BinarySearch(last[:], cborKey(v.Type().Field(i)))
				format = max(format, uint64(earlier)+1, formatOf(field))
			}
		}
	default:
	}
	return format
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
	case format > MaxFormat:
		return fmt.Errorf("%w: this build knows formats up to %d", wire.ErrNeedsUpgrade, MaxFormat)
	default:
		if d.Format() < SubnetFormat && format >= SubnetFormat {
			d.numberSubnets()
		}
		d.settings.Format = format
	}
	return nil
}
