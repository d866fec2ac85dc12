package actions

import (
	"encoding/json"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
)

// something returns a value that is not zero.
func something(t reflect.Type) reflect.Value {
	v := reflect.New(t).Elem()
	switch t.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(t.Elem()))
	case reflect.Slice:
		v.Set(reflect.MakeSlice(t, 1, 1))
	case reflect.Array:
		v.Index(0).SetUint(1)
	case reflect.Bool:
		v.SetBool(true)
	case reflect.String:
		v.SetString("x")
	case reflect.Uint64:
		v.SetUint(1)
	default:
		v.SetInt(1)
	}
	return v
}

// A field that is added to a change must get a type here, or a SIEM would never hear of it.
func TestEveryFieldWithAnEffectIsAnAction(t *testing.T) {
	bookkeeping := strings.Fields("Key Nonce Base Reseat Seen Reason Replaces Replacements Follows Made Seats FromPolicy Revives FirstLogged Warrant")
	check := func(of reflect.Type, change func(reflect.Value) roster.Change) {
		for field := range of.Fields() {
			if slices.Contains(bookkeeping, field.Name) || field.Name == "Edit" {
				continue
			}
			v := reflect.New(of).Elem()
			v.FieldByIndex(field.Index).Set(something(field.Type))
			if len(Of(roster.Empty(), new(roster.Authority), new(change(v)), nil)) == 0 {
				t.Errorf("%s.%s gives no action", of.Name(), field.Name)
			}
		}
	}
	check(reflect.TypeFor[roster.Change](), func(v reflect.Value) roster.Change { return v.Interface().(roster.Change) })
	check(reflect.TypeFor[roster.MemberEdit](), func(v reflect.Value) roster.Change {
		return roster.Change{Edit: []roster.MemberEdit{v.Interface().(roster.MemberEdit)}}
	})
}

func TestAWithdrawnStandbyHasNoGateway(t *testing.T) {
	edit := roster.MemberEdit{Key: [32]byte{1}, DropRoutes: []netip.Prefix{chaintest.Subnet(1)}, Standby: &roster.Pairing{Gateway: [32]byte{2}}}
	all := Of(roster.Empty(), new(roster.Authority), &roster.Change{Edit: []roster.MemberEdit{edit}}, nil)
	if len(all) != 2 || !reflect.DeepEqual(all[1], Action{Type: "add-standby", Key: edit.Key}) {
		t.Errorf("%+v", all)
	}
}

func TestWhatWasNotDoneIsMarked(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 3)})
	gone, stays := org.Key("clinic-1-device-1"), org.Key("clinic-1-device-2")
	org.Append(org.Change(roster.Change{Remove: []wire.Key{gone}}))
	entry := org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: gone, Tag: []string{"it"}}, {Key: stays, Tag: []string{"it"}}}})).Entry
	body, _ := entry.Open()
	r := org.Head.Roster
	all := Of(r, r.Authority(), &body.Changes[0], body.Notes)
	want := []Action{
		{Type: "tag", Name: "clinic-1-device-1", Key: gone, Value: "it", NotAsWritten: roster.ErrNotMember},
		{Type: "tag", Name: "clinic-1-device-2", Key: stays, Value: "it"},
	}
	if !reflect.DeepEqual(all, want) {
		text, _ := json.Marshal(all)
		t.Errorf("%s", text)
	}
}
