package scenario

import (
	"slices"
	"strings"
	"testing"
)

func TestEachRemovalTakesItsOwnLoggedMembers(t *testing.T) {
	removal := Step{Do: Remove, On: Selector{Laptops}, Pick: 1, Logged: 2}
	s := Scenario{Version: Version, History: History{Entries: 1, Members: 4}, Sites: []Site{{Name: "a", Devices: 6}}, Steps: []Step{removal, removal}}
	p, err := s.Plan()
	if err != nil {
		t.Fatal(err)
	}
	got := slices.Concat(p.LoggedIn(p.Steps[0]), p.LoggedIn(p.Steps[1]))
	if want := []string{"a-logged-1", "a-logged-2", "a-logged-3", "a-logged-4"}; !slices.Equal(got, want) {
		t.Errorf("the two removals take %v, and should take %v", got, want)
	}
	s.Steps = append(s.Steps, removal)
	if _, err := s.Plan(); err == nil || !strings.Contains(err.Error(), "adds up to more") {
		t.Errorf("a third removal, for which none are left, gives %v", err)
	}
}
