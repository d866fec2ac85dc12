package scenario

import (
	"strings"
	"testing"
)

func TestLabelsLimitsAndForwardsAreChecked(t *testing.T) {
	const sites = "sites: [{name: a, count: 2, devices: 3}]\n"
	for text, want := range map[string]string{
		sites + "steps: [{at: 1s, do: approve, args: [$x]}, {at: 2s, do: remove, on: a1-2, label: x}]": "before it is proposed",
		sites + "steps: [{do: remove, on: [a1-2, a2-2], each: 1s, label: x}]":                          "two changes",
		sites + "steps: [{do: remove, on: a1-2, limits: {cut_off: 1s}}]":                               "takes no 'limits'",
		sites + "limits: {flows: -1s}":                                                                 "negative",
		"sites: [{name: a, devices: 3, uplink: {forward: true}}]":                                      "'forward' needs",
		"sites: [{name: a, devices: 3, tcp_endpoint: 443, uplink: {nat: easy}}]":                       "'tcp_endpoint' needs",
	} {
		s, err := Decode([]byte(text))
		if err == nil {
			_, err = s.Plan()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
