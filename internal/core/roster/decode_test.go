package roster

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
)

// everyField holds members that between them set each field.
func everyField() []*Member {
	plain := Member{Key: wire.Key{1}, Tunnel: wire.TunnelKey{2}, Name: "a", Addr: netip.MustParseAddr("100.96.0.2"), Networks: []string{"x"}}
	full := plain
	full.Name, full.Networks, full.Tags, full.Via = strings.Repeat("n", MaxName), []string{"x", "y"}, []string{"x"}, wire.Key{3}
	full.StandsBy, full.Shared = wire.Key{4}, []netip.Addr{netip.MustParseAddr("10.0.0.2")}
	full.Dials, full.Era = []wire.TunnelKey{{5}, {6}}, 7
	full.Expires, full.Owner = 1_800_000_000, "Zoë"
	full.Routes = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("192.168.1.1/32")}
	return []*Member{&plain, &full}
}

// agree fails if the decoder of members takes what wire.Decode refuses, or reads it otherwise.
func agree(t *testing.T, data []byte) (taken bool) {
	t.Helper()
	records, err := splitMembers(Part{Data: data})
	got, decoder := make([]*Member, len(records)), newMemberDecoder()
	for i := 0; i < len(records) && err == nil; i++ {
		got[i] = new(Member)
		err = decoder.decode(records[i], got[i])
	}
	if err != nil {
		return false
	}
	want, err := wire.Decode[[]*Member](data)
	if err != nil {
		t.Fatalf("took %x, which is %v", data, err)
	}
	if !reflect.DeepEqual(got, want) || slices.ContainsFunc(got, func(m *Member) bool { return len(m.Networks) == 0 }) {
		t.Fatalf("read %x as %+v, not %+v", data, got, want)
	}
	return true
}

func TestMembersDecodeAsTheLibraryDoes(t *testing.T) {
	members := everyField()
	for field, value := range reflect.ValueOf(*members[1]).Fields() {
		if field.IsExported() && value.IsZero() {
			t.Errorf("add %s to everyField and to memberDecoder", field.Name)
		}
	}
	data := wire.Encode(members)
	if !agree(t, data) {
		t.Fatal("good members were refused")
	}
	for i := range data {
		if agree(t, data[:i]) {
			t.Fatalf("took the first %d bytes", i)
		}
		agree(t, slices.Concat(data[:i], data[i+1:]))
		// The same small number, in a longer form.
		agree(t, slices.Concat(data[:i], []byte{data[i]&^31 | 24, data[i] & 31}, data[i+1:]))
		for b := range 256 {
			agree(t, slices.Concat(data[:i], []byte{byte(b)}, data[i+1:]))
		}
	}
}

func FuzzMembers(f *testing.F) {
	f.Add(wire.Encode(everyField()))
	f.Fuzz(func(t *testing.T, data []byte) { agree(t, data) })
}
