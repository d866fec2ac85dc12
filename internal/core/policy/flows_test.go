package policy

import "testing"

// The archive's datagram may be a reply or a call, and a rule allows it to call.
func TestAUDPSessionBetweenEqualPortsEndsWithItsRule(t *testing.T) {
	for _, rule := range []string{"device:archive -> any any", "device:archive -> any udp", "device:archive -> any udp/1024-65535"} {
		for self, via := range map[string][2]string{"archive": {"laptop", ""}, "laptop": {"", "archive"}} {
			s := newSite(t, self)
			command, frame := s.udp("laptop", 3389, "archive", 3389), s.udp("archive", 3389, "laptop", 3389)
			s.want("", via[0], command)
			s.rules("north", rule)
			s.want("", via[1], frame)
			s.want(ErrEnded, via[0], command)
			s.now.Boot += otherIdle
			s.want("", via[1], frame)
			s.want("", via[0], command) // as a reply to a new flow
		}
	}
}

// With no record of the connection, the archive's segment cannot be told from one that the archive made up.
func TestAnUntrackedSegmentSendsAPhoneNothingAgainstTheRules(t *testing.T) {
	s := newSite(t, "gateway")
	s.rules("north", "any -> device:archive tcp/104")
	s.connect("phone", "phone", 1, "archive", "archive")
	s.forget()
	if v := s.verdict("archive", s.tcp("archive", 104, "phone", 1, flagACK)); !v.Over || v.Abandoned || s.resets() != nil {
		t.Errorf("only the archive should be reset: %+v", v)
	}
}

func TestAnUntrackedSegmentSendsARoutedMachineNothingAgainstTheRules(t *testing.T) {
	s := newSite(t, "gateway")
	s.connect("laptop", "laptop", 1, box, "")
	s.forget()
	s.rules("north", "any -> any icmp")
	for _, flags := range []byte{flagRST, flagACK} {
		if v := s.verdict("laptop", s.tcp("laptop", 1, box, 104, flags)); v.Refusal == "" || v.Abandoned || s.resets() != nil {
			t.Errorf("the machine hears from the laptop: %+v", v)
		}
	}
}
