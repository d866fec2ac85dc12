package chain_test

import (
	"bytes"
	"os"
	"reflect"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// The frozen history starts in format 3, and then uses all of format 4. Its entries commit to each roster's root and to each
// note, so a release that encodes, merges or applies anything differently refuses it. Never change the file or its head.
const (
	frozenFile = "testdata/format4.qmesh"
	frozenHead = "10ff0bd5450546c43d19930868eeff90ae86bfe4838c25166b5e7ed8098ce159"
)

func frozenHistory(t *testing.T) (chain.Bundle, []*chain.Node) {
	t.Helper()
	data := must(os.ReadFile(frozenFile))
	history, err := chain.DecodeBundle(data)
	if err != nil || !bytes.Equal(history.Encode(), data) {
		t.Fatalf("the file does not decode to what encodes as it: %v", err)
	}
	var entries []*chain.Node
	if _, err := chain.VerifyHistory(history, nil, func(n *chain.Node) { entries = append(entries, n) }); err != nil {
		t.Fatal(err)
	}
	return history, entries
}

func TestTheFrozenHistoryReplaysToItsOwnCheckpoint(t *testing.T) {
	history, entries := frozenHistory(t)
	head := entries[len(entries)-1]
	if head.Hash.String() != frozenHead {
		t.Errorf("the head is %s", head.Hash)
	}
	l, err := chain.Load(history, nil)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(l.Roster().AllParts(), head.Roster.AllParts()) {
		t.Error("the stored roster is not the replayed one")
	}
	if barred, waiting, decided := len(l.Unlogged()), len(l.Uncertified()), len(l.Approved()); barred != 1 || waiting != 1 || decided != 1 {
		t.Errorf("it holds %d certificates, %d incomplete orders and %d decided changes, and not one of each", barred, waiting, decided)
	}
}

func TestTheFrozenHistoryUsesEveryFieldOfFormat4(t *testing.T) {
	_, entries := frozenHistory(t)
	used := map[string]bool{}
	for _, n := range entries {
		if n.Header.Format == 4 {
			noteFields(reflect.ValueOf(n.Changes), used)
		}
	}
	// Only genesis has the first, and only Apply sets the others.
	for _, field := range []string{"Change.Seats", "Member.Addr", "Member.StandsBy", "Member.Shared", "Member.Dials", "Member.Era", "Delegation.ID", "Delegation.Spent"} {
		used[field] = true
	}
	used["Change.KeepOpen"] = (&roster.Change{KeepOpen: []uint64{0}}).NeedsFormat() > 4
	used["Change.Releases"] = (&roster.Change{Releases: []roster.Release{{}}}).NeedsFormat() > 4
	used["Change.AddHubs"] = (&roster.Change{AddHubs: []roster.Hub{{}}}).NeedsFormat() > 4
	used["Change.DropHubs"] = (&roster.Change{DropHubs: []wire.Key{{}}}).NeedsFormat() > 4
	used["Rule.Pattern"] = (&roster.Change{Networks: []roster.NetworkEdit{{Allow: []roster.Rule{{Pattern: "*"}}}}}).NeedsFormat() > 4
	used["Rule.Among"] = (&roster.Change{Networks: []roster.NetworkEdit{{Allow: []roster.Rule{{Among: []string{"a"}}}}}}).NeedsFormat() > 4
	used["Delegation.RemoveOnly"] = (&roster.Change{Delegate: &roster.Delegation{RemoveOnly: true}}).NeedsFormat() > 4
	for field, ok := range used {
		if !ok {
			t.Errorf("%s is not in the history: a new field needs a new format, with a history of its own", field)
		}
	}
}

// noteFields notes each field of the roster's types within v, and whether any value sets it.
func noteFields(v reflect.Value, used map[string]bool) {
	switch v = reflect.Indirect(v); {
	case v.Kind() == reflect.Slice:
		for i := range v.Len() {
			noteFields(v.Index(i), used)
		}
	case v.Kind() == reflect.Struct && v.Type().PkgPath() == reflect.TypeFor[roster.Change]().PkgPath():
		for i := range v.NumField() {
			if f := v.Type().Field(i); f.IsExported() {
				name := v.Type().Name() + "." + f.Name
				used[name] = used[name] || !v.Field(i).IsZero()
				noteFields(v.Field(i), used)
			}
		}
	}
}
