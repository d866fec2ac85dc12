package policy

import "testing"

// This is expected to fail: it passes while the bug shows. The phone had called the archive, through a gateway that had the note.
func TestKnownIssueAPhoneThatOnlyReadsIsNotResetByAGatewayWithNoNote(t *testing.T) {
	s := newSite(t, "gateway")
	s.rules("north", "any -> device:archive tcp/104")
	s.connect("phone", "phone", 1, "archive", "archive")
	s.forget()
	if v := s.verdict("archive", s.tcp("archive", 104, "phone", 1, flagACK)); v.Refusal == "" || v.Abandoned || s.resets() != nil {
		t.Error("the bug is gone: the phone hears")
	}
}

// So is this. The laptop's own gate has a note, and sends these when the rule is withdrawn.
func TestKnownIssueARoutedMachineIsNotResetByAGatewayWithNeitherNoteNorRule(t *testing.T) {
	s := newSite(t, "gateway")
	s.connect("laptop", "laptop", 1, box, "")
	s.forget()
	s.rules("north", "any -> any icmp")
	for _, flags := range []byte{flagRST, flagACK} {
		if v := s.verdict("laptop", s.tcp("laptop", 1, box, 104, flags)); v.Refusal == "" || v.Abandoned || s.resets() != nil {
			t.Error("the bug is gone: the machine hears")
		}
	}
}

// This is expected to fail too. The archive's datagram may be a reply or a call, and a rule allows it to call.
func TestKnownIssueAUDPSessionBetweenEqualPortsOutlivesItsRule(t *testing.T) {
	s := newSite(t, "archive")
	command := s.udp("laptop", 3389, "archive", 3389)
	s.want("", "laptop", command)
	s.rules("north", "device:archive -> any any")
	s.want("", "", s.udp("archive", 3389, "laptop", 3389))
	if v := s.verdict("laptop", command); v.Refusal != "" {
		t.Errorf("the bug is gone: %v", v.Refusal)
	}
}
