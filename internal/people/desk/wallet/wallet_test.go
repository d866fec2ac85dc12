package wallet

import "testing"

func TestRulesInPlainWords(t *testing.T) {
	for line, want := range map[string]string{
		"allow into a: any -> any any":                                  "allow into a: from all its devices to all its devices, in any way",
		"allow into a: network:*,tag:pc -> device:pacs tcp/104,443-445": "allow into a: from devices of every clinic tagged pc to pacs, over TCP port 104,443-445",
		"tag:pc -> 10.0.0.0/24 icmp stays allowed":                      "from devices tagged pc to devices with addresses in 10.0.0.0/24, by ping stays allowed",
	} {
		if got := plain(line); got != want {
			t.Errorf("%q reads %q", line, got)
		}
	}
}
