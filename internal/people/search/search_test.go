package search

import (
	"slices"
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
		"":                   {0, 1, 2, 3, 4},
		"clinic c reception": {1},
		"Reception Clinic C": {1},
		"phone reception":    {0, 1},
		"pharmacy, clinic-c": {2},
		"pharmacy":           {2, 4, 3},
		"tag:pharmacy":       {2, 4},
		"tag: pharmacy":      {2, 4},
		"site:clinic c":      {1, 2},
		"device:pharmacy":    {3},
		"annex 1":            {4, 3},
		"100.64.0.9":         {4},
		"abcd00000000":       {2},
		"abcd":               nil,
		"ZOË o'neil":         {3},
		"owner:zoë":          {3},
		"owner:till":         nil,
		"tag:till":           nil,

		"network:clinic-c,tag:pharmacy": {2},
	} {
		if got := Find(devices, query); !slices.Equal(got, want) {
			t.Errorf("%q finds %v, want %v", query, got, want)
		}
	}
}
