package search

import (
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
)

func TestASearchReadsWhatPeopleType(t *testing.T) {
	devices := []Device{
		{Name: "reception-phone-1", Networks: []string{"clinic-a"}},
		{Name: "reception-phone-2", Networks: []string{"clinic-c"}},
		{Name: "till", Networks: []string{"clinic-c"}, Tags: []string{"pharmacy"}, Key: wire.Key{0xab, 0xcd}},
		{Name: "pharmacy-door", Owner: "Zoë O'Neil", Networks: []string{"annex10"}},
		{Name: "scanner", Networks: []string{"annex1"}, Tags: []string{"pharmacy"}, Notes: []string{"100.64.0.9"}},
	}
	for query, want := range map[string][]int{
		"":                     {0, 1, 2, 3, 4},
		"clinic c reception":   {1},
		"Reception Clinic C":   {1},
		"phone reception":      {0, 1},
		"pharmacy, clinic-c":   {2},
		"pharmacy":             {2, 4, 3},
		"tag:pharmacy":         {2, 4},
		"tag: pharmacy":        {2, 4},
		"site:clinic c":        {1, 2},
		"device:pharmacy-door": {3},
		"device:pharmacy":      nil,
		"annex 1":              {4, 3},
		"100.64.0.9":           {4},
		"abcd00000000":         {2},
		"abcd":                 nil,
		"ZOË o'neil":           {3},
		"owner:zoë":            {3},
		"owner:None":           {0, 1, 2, 4},
		"owner:till":           nil,
		"tag:till":             nil,

		"network:clinic-c,tag:pharmacy": {2},
	} {
		if got := Find(devices, query); !slices.Equal(got, want) {
			t.Errorf("%q finds %v, want %v", query, got, want)
		}
	}
}

var people = []Device{
	{Name: "pc-0", Owner: "José Müller-Lang", Networks: []string{"clinic-10"}},
	{Name: "pc-1", Owner: "José Müller", Networks: []string{"clinic-1"}, Tags: []string{"it"}},
	{Name: "pc-2", Owner: "Nguyễn Đức", Networks: []string{"clinic-11"}, Tags: []string{"kit"}},
	{Name: "pc-3", Owner: "Mary Ann O'Neil", Networks: []string{"clinic-1"}, Notes: Suspended},
	{Name: "pc-4", Owner: "Ann O'Neil", Networks: []string{"clinic-2"}},
	{Name: "pc-5", Owner: "emp-120", Networks: []string{"clinic-2"}},
	{Name: "pc-6", Owner: "emp-12", Networks: []string{"clinic-2"}},
	{Name: "pc-7", Owner: "Strauß, Søren", Networks: []string{"clinic-2"}},
	{Name: "pc-8", Owner: "Rene", Networks: []string{"clinic-2"}},
	{Name: "pc-9", Owner: "René", Networks: []string{"clinic-2"}},
}

func TestASearchFindsOrdinarySpellingsAndWholeLabels(t *testing.T) {
	for query, want := range map[string][]int{
		"jose muller":           {1, 0},
		"nguyen duc":            {2},
		"ann o’neil":            {4, 3},
		"soren strauss":         {7},
		"emp-12":                {6, 5},
		"rene":                  {8, 9},
		"network:clinic-1":      {1, 3},
		"SITE: clinic 1":        {1, 3},
		"tag:it":                {1},
		"owner:emp-12":          {6},
		"owner:emp-1":           nil,
		"owner:ann o'neil":      {4},
		"owner:ann":             {3, 4},
		"owner:strauss, soren":  {7},
		"owner:rené":            {9},
		`owner:"Jose Muller"`:   {1},
		"“jose muller”":         {1},
		`"ann o'neil" clinic-1`: {3},
		`"mary an"`:             nil,
		`"mary ann`:             {3},
		"suspended":             {3},
		"pc-3 owner:":           {3},
	} {
		if got := Find(people, query); !slices.Equal(got, want) {
			t.Errorf("%q finds %v, want %v", query, got, want)
		}
	}
}

func TestAFlagSelectsWhatItsTermFinds(t *testing.T) {
	for _, d := range people {
		for query, labels := range map[string]Labels{
			"network:" + d.Networks[0]:           {Network: d.Networks[0]},
			"owner:" + d.Owner:                   {Owner: d.Owner},
			`owner:"` + strings.ToLower(d.Owner): {Owner: strings.ToLower(d.Owner)},
		} {
			if found, selected := Find(people, query), Select(people, labels); len(found) == 0 || !slices.Equal(found, selected) {
				t.Errorf("%q finds %v, and the flag selects %v", query, found, selected)
			}
		}
	}
	for _, another := range []string{"ann", "Jose Muller"} {
		if got := Select(people, Labels{Owner: another}); got != nil {
			t.Errorf("%q selects %v", another, got)
		}
	}
}

func BenchmarkFindAmong100000(b *testing.B) {
	devices := slices.Repeat(people, 10_000)
	for b.Loop() {
		Find(devices, "jose muller clinic-1")
	}
}
