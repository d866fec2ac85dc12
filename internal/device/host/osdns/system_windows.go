package osdns

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// A table is the registry key of a name resolution policy table. While group policy's exists, Windows ignores the local one.
type table string

const (
	localTable  table = `SYSTEM\CurrentControlSet\Services\Dnscache\Parameters\DnsPolicyConfig`
	policyTable table = `SOFTWARE\Policies\Microsoft\Windows NT\DNSClient\DnsPolicyConfig`
	// comment marks our rules, and those that release 58bc3ff may have left.
	comment = "qmesh"
	// Windows ignores a rule with more names.
	maxNames = 50
)

var (
	refreshPolicy = windows.NewLazySystemDLL("userenv.dll").NewProc("RefreshPolicyEx")
	flushCache    = windows.NewLazySystemDLL("dnsapi.dll").NewProc("DnsFlushResolverCache")
)

// A rule sends some names to a server.
type rule struct {
	names  []string
	server string
}

// rules are by the names of their keys.
type rules map[string]rule

func (z zone) rules() rules {
	all := rules{}
	if !z.Server.IsValid() {
		return all
	}
	var names []string
	for domain := range strings.FieldsSeq(z.Suffix + " " + z.Searched + " " + z.Reverse) {
		names = append(names, "."+domain)
	}
	for some := range slices.Chunk(names, maxNames) {
		all[fmt.Sprintf("{3f6b1a90-7c42-4d15-b8e3-716d6573%04x}", len(all))] = rule{some, z.Server.String()}
	}
	return all
}

func (m *Manager) set(z zone) error { return setRules(z.rules()) }

// intact leaves the comparing to set, which writes only what differs. Group policy wipes its table whenever it is applied anew.
func (m *Manager) intact() bool { return false }

// forget leaves the rules. With no daemon the filter refuses their server, so no other server is asked for a mesh name.
func (m *Manager) forget() error { return nil }

// RemoveRules gives the mesh's names back to the machine's usual name servers.
func RemoveRules() error { return setRules(rules{}) }

func setRules(wanted rules) error {
	localChanged, localErr := localTable.hold(wanted)
	policyChanged, policyErr := policyTable.hold(wanted)
	if policyChanged && refreshPolicy.Find() == nil { // the resolver reads that table only when it hears that policy has been applied
		const machine, unforced = 1, 0                  // a forced refresh may wipe the table, and so call for another
		_, _, _ = refreshPolicy.Call(machine, unforced) // otherwise it does at the next refresh
	}
	if localChanged || policyChanged {
		_, _, _ = flushCache.Call() // otherwise earlier answers run out by themselves
	}
	return errors.Join(localErr, policyErr)
}

// hold leaves just the wanted rules of ours in the table. It never leaves group policy's empty or with ours alone, which would switch off the local rules.
func (t table) hold(wanted rules) (changed bool, _ error) {
	held, others, err := t.read()
	unused := t == policyTable && others == 0
	if unused {
		wanted = rules{}
	}
	if err != nil || reflect.DeepEqual(held, wanted) && (!unused || !t.exists()) {
		return false, err
	}
	for name, r := range wanted {
		err = errors.Join(err, r.write(t.path(name)))
	}
	for name := range held {
		if _, ok := wanted[name]; !ok {
			err = errors.Join(err, registry.DeleteKey(registry.LOCAL_MACHINE, t.path(name)))
		}
	}
	if unused {
		err = errors.Join(err, registry.DeleteKey(registry.LOCAL_MACHINE, string(t)))
	}
	return err == nil, err
}

func (t table) exists() bool {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, string(t), registry.READ)
	if err == nil {
		key.Close()
	}
	return err == nil
}

func (t table) path(name string) string { return string(t) + `\` + name }

// read returns our rules, and counts the rest.
func (t table) read() (ours rules, others int, _ error) {
	ours = rules{}
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, string(t), registry.READ)
	if errors.Is(err, registry.ErrNotExist) {
		return ours, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	defer key.Close()
	names, err := key.ReadSubKeyNames(0)
	for _, name := range names {
		if r, ok := readRule(t.path(name)); ok {
			ours[name] = r
		}
	}
	return ours, len(names) - len(ours), err
}

// readRule takes a value that it cannot read for empty.
func readRule(path string) (r rule, ours bool) {
	key, err := registry.OpenKey(registry.LOCAL_MACHINE, path, registry.QUERY_VALUE)
	if err != nil {
		return r, false
	}
	defer key.Close()
	r.names, _, _ = key.GetStringsValue("Name")
	r.server, _, _ = key.GetStringValue("GenericDNSServers")
	mark, _, _ := key.GetStringValue("Comment")
	return r, mark == comment
}

// write uses the values of [MS-GPNRPT]. Those that readRule compares come last, so a rule that is half written is written again.
func (r rule) write(path string) error {
	const genericServers = 0x8
	key, _, err := registry.CreateKey(registry.LOCAL_MACHINE, path, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	return errors.Join(key.SetStringValue("Comment", comment), key.SetDWordValue("Version", 1), key.SetDWordValue("ConfigOptions", genericServers),
		key.SetStringValue("GenericDNSServers", r.server), key.SetStringsValue("Name", r.names))
}
