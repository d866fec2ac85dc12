package roster

import (
	"reflect"
	"regexp"
	"testing"
)

var omits = regexp.MustCompile(",omit(empty|zero)")

// Every field that an earlier format lacks is found, wherever in a change it stands, and is left out when unused.
func TestEveryLaterFieldNeedsItsFormat(t *testing.T) {
	for kind, last := range lastKeys {
		for i := range kind.NumField() {
			f, v := kind.Field(i), reflect.New(kind).Elem()
			if !f.IsExported() {
				continue
			}
			fill(v.Field(i))
			if got, want := formatOf(v), 1+countTrue(cborKey(f) > last[0], cborKey(f) > last[1], cborKey(f) > last[2], cborKey(f) > last[3], cborKey(f) > last[4]); got != uint64(want) {
				t.Errorf("%s.%s needs format %d, want %d", kind.Name(), f.Name, got, want)
			}
			if tag := f.Tag.Get("cbor"); cborKey(f) > last[0] && !omits.MatchString(tag) {
				t.Errorf("%s.%s would change the bytes of format 1", kind.Name(), f.Name)
			}
		}
	}
}

func fill(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
	case v.Kind() == reflect.Array:
		fill(v.Index(0))
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				fill(v.Field(i))
				return
			}
		}
	case v.Kind() == reflect.String:
		v.SetString("x")
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	}
}
