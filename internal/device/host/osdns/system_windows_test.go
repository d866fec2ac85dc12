package osdns

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

func TestTheRulesFollowGroupPolicysTableAndNeverKeepItAlive(t *testing.T) {
	if windows.NewLazySystemDLL("ntdll.dll").NewProc("wine_get_version").Find() != nil {
		t.Skip("it would change a real machine's name resolution")
	}
	z := zone{Server: netip.MustParseAddr("10.52.0.1"), Suffix: "mesh.test", Reverse: strings.Repeat("52.10.in-addr.arpa ", maxNames)}
	expect := func(err error, local, policy rules) {
		t.Helper()
		for table, want := range map[table]rules{localTable: local, policyTable: policy} {
			if got, _, _ := table.read(); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s holds %v, want %v: %v", table, got, want, err)
			}
		}
	}
	var m Manager
	if expect(m.set(z), z.rules(), rules{}); len(z.rules()) != 2 {
		t.Errorf("51 names are in %d rules", len(z.rules()))
	}
	theirs, _, err := registry.CreateKey(registry.LOCAL_MACHINE, policyTable.path("theirs"), registry.READ)
	expect(err, z.rules(), rules{})
	theirs.Close()
	expect(m.set(z), z.rules(), z.rules())
	z.Reverse = ""
	expect(m.set(z), z.rules(), z.rules())
	expect(m.Close(), z.rules(), z.rules())
	expect(registry.DeleteKey(registry.LOCAL_MACHINE, policyTable.path("theirs")), z.rules(), z.rules())
	expect(m.set(z), z.rules(), rules{})
	if _, err := registry.OpenKey(registry.LOCAL_MACHINE, string(policyTable), registry.READ); err == nil {
		t.Error("an empty table of group policy's still overrides the local one")
	}
	empty, _, err := registry.CreateKey(registry.LOCAL_MACHINE, string(policyTable), registry.READ)
	expect(err, z.rules(), rules{})
	empty.Close()
	expect(m.set(z), z.rules(), rules{})
	if _, err := registry.OpenKey(registry.LOCAL_MACHINE, string(policyTable), registry.READ); err == nil {
		t.Error("the empty table that a domain has left overrides the local one")
	}
	expect(RemoveRules(), rules{}, rules{})
}
