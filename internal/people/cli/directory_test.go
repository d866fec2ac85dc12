package cli

import (
	"io"
	"net"
	"strings"
	"testing"

	"github.com/go-ldap/ldap/v3"
	"github.com/rogpeppe/go-internal/testscript"

	"qmesh/internal/core/roster"
	"qmesh/internal/proof/slapd"
)

// Pages are no snapshot. Here an account is out of the search for the whole of the second reading, and back for the third.
func TestAnAccountThatOneReadingMissesHasNotLeft(t *testing.T) {
	t.Parallel()
	directory := slapd.New(t, "", slapd.Person("ann")+slapd.Person("bea"))
	server := strings.TrimPrefix(directory.Start("ldaps"), "ldaps://")
	moves := map[int]*ldap.ModifyDNRequest{
		2: ldap.NewModifyDNRequest(slapd.DN("ann"), "uid=ann", true, slapd.Base),
		3: ldap.NewModifyDNRequest("uid=ann,"+slapd.Base, "uid=ann", true, slapd.People),
	}
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	go func() {
		for reading := 1; ; reading++ {
			near, err := l.Accept()
			if err != nil {
				return
			}
			if move := moves[reading]; move != nil {
				directory.Change(func(conn *ldap.Conn) error { return conn.ModifyDN(move) })
			}
			if far, err := new(net.Dialer).DialContext(t.Context(), "tcp", server); err == nil {
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
			}
		}
	}()
	params := scriptParams(t)
	params.Files = []string{"testdata/directory-missed.txtar"}
	params.Setup = func(env *testscript.Env) error {
		env.Vars = append(env.Vars, "URL=ldaps://"+l.Addr().String(), "CA="+directory.CA, "BASE="+slapd.People)
		return setUpScript(env)
	}
	testscript.Run(t, params)
}

func TestAFailureIsTheSameFromAnotherPort(t *testing.T) {
	long := strings.Repeat("x", roster.MaxReason)
	for pair, want := range map[[2]string]bool{
		{"read tcp 127.0.0.1:40001: reset", "read tcp 127.0.0.1:5002: reset"}:    true,
		{"read tcp 127.0.0.1:40001: reset", "read tcp 127.0.0.1:40001: timeout"}: false,
		{("port 9 " + long)[:len(long)], ("port 10 " + long)[:len(long)]}:        true,
		{"reset", ""}: false,
	} {
		if sameButForNumbers(pair[0], pair[1]) != want {
			t.Errorf("%q: want %v", pair, want)
		}
	}
}
