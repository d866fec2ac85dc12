package staff

import (
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-ldap/ldap/v3"

	"qmesh/internal/proof/slapd"
)

func serve(t *testing.T, scheme, settings, ldif string) (*slapd.Server, Server) {
	t.Parallel()
	s := slapd.New(t, settings, ldif)
	return s, Server{
		URL: s.Start(scheme), Roots: s.Roots, Bind: slapd.Reader, Password: slapd.Password,
		Bases: []string{slapd.Base}, Filter: DefaultFilter, Attributes: DefaultAttributes,
	}
}

func manyPeople(n int) string {
	var ldif strings.Builder
	for i := range n {
		ldif.WriteString(slapd.Person(fmt.Sprint("staff-", i)))
	}
	return ldif.String()
}

func mustRead(t *testing.T, s Server) List {
	t.Helper()
	l, err := s.Read(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func wantFailure(t *testing.T, s Server, text string) {
	t.Helper()
	if l, err := s.Read(t.Context()); err == nil || !strings.Contains(err.Error(), text) {
		t.Errorf("read %d accounts and gave %v, want %q", len(l.Accounts), err, text)
	}
}

func TestEveryPageIsReadOverEitherKindOfTLS(t *testing.T) {
	for _, scheme := range []string{"ldaps", "ldap"} {
		t.Run(scheme, func(t *testing.T) {
			_, s := serve(t, scheme, "security ssf=64\n"+slapd.Unlimited, manyPeople(2*pageSize+1))
			if l := mustRead(t, s); len(l.Accounts) != 2*pageSize+1 {
				t.Errorf("read %d accounts", len(l.Accounts))
			}
			stranger, guesser, lost := s, s, s
			stranger.Roots, guesser.Password, lost.Bases = nil, "guess", []string{slapd.People, "ou=gone," + slapd.Base}
			wantFailure(t, stranger, "certificate")
			wantFailure(t, guesser, "Invalid Credentials")
			wantFailure(t, lost, "No Such Object")
			lost.Bases = []string{slapd.People, slapd.Reader}
			wantFailure(t, lost, "no current staff under "+slapd.Reader)
		})
	}
}

func TestAListThatTheServerCutsShortIsRefused(t *testing.T) {
	_, s := serve(t, "ldaps", "limits users size.prtotal=700", manyPeople(800))
	wantFailure(t, s, "size.prtotal=unlimited")
}

func TestAConnectionThatEndsEarlyIsRefused(t *testing.T) {
	_, s := serve(t, "ldaps", slapd.Unlimited, manyPeople(2*pageSize))
	server := strings.TrimPrefix(s.URL, "ldaps://")
	for _, bytes := range []int64{0, 3000, 90_000} {
		l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		go func() {
			near, _ := l.Accept()
			far, _ := new(net.Dialer).DialContext(t.Context(), "tcp", server)
			defer near.Close()
			defer far.Close()
			go func() { _, _ = io.Copy(far, near) }()
			_, _ = io.CopyN(near, far, bytes)
		}()
		s.URL = "ldaps://" + l.Addr().String()
		wantFailure(t, s, "")
	}
}

func referral(name, to string) string {
	return fmt.Sprintf("dn: ou=%s,%s\nobjectClass: referral\nobjectClass: extensibleObject\nou: %[1]s\nref: ldap://127.0.0.1:1/%[3]s,%[2]s\n\n", name, slapd.Base, to)
}

func TestOnlyActiveDirectorysOwnReferralsArePassedOver(t *testing.T) {
	t.Run("its own", func(t *testing.T) {
		_, s := serve(t, "ldaps", "", manyPeople(1)+referral("a", "DC=ForestDnsZones")+referral("b", "DC=DomainDnsZones")+referral("c", "CN=Configuration"))
		mustRead(t, s)
	})
	t.Run("a branch", func(t *testing.T) {
		_, s := serve(t, "ldaps", "", manyPeople(1)+referral("north", "DC=north"))
		wantFailure(t, s, "referrals are not followed")
	})
}

func TestDisabledAccountsAreKnown(t *testing.T) {
	lines := map[string]bool{
		"userAccountControl: 512": true, "userAccountControl: 514": false, "userAccountControl: 66050": false, "userAccountControl: 528": true,
		"accountExpires: 0": true, "accountExpires: 9223372036854775807": true, "accountExpires: 132000000000000000": false, "accountExpires: 160000000000000000": true,
		"pwdAccountLockedTime: 000001010000Z": false, "pwdAccountLockedTime: 20240101000000Z": true,
		"pwdEndTime: 20200101000000Z": false, "pwdEndTime: 21200101000000Z": true,
		"pwdAccountLockedTime: 00000101000000Z": false, "pwdEndTime: 202001011800Z": false, "pwdEndTime: 2020010118.5-05": false,
		"krbPrincipalExpiration: 20200101000000Z": false, "krbPrincipalExpiration: 21200101000000Z": true, "krbPrincipalExpiration: 19700101000000Z": true,
		"nsAccountLock: TRUE": false, "nsAccountLock: false": true,
		"shadowExpire: 1": false, "shadowExpire: -1": true, "shadowExpire: 99999": true,
	}
	var ldif string
	for line := range lines {
		ldif += slapd.Person(strings.ReplaceAll(line, ": ", "."), line)
	}
	_, s := serve(t, "ldaps", "", ldif)
	l := mustRead(t, s)
	for _, a := range l.Accounts {
		if want := lines[strings.Replace(a.Names[0], ".", ": ", 1)]; a.Active != want {
			t.Errorf("%s is active: %v", a.Names[0], a.Active)
		}
	}
	if len(l.Accounts) != len(lines) {
		t.Errorf("read %d of %d", len(l.Accounts), len(lines))
	}
}

func TestActiveDirectorysUsersAreReadAndNotItsComputers(t *testing.T) {
	entry := func(name, kind string, more string) string {
		return fmt.Sprintf("dn: cn=%s,%s\nobjectClass: device\nobjectClass: extensibleObject\ncn: %[1]s\nsAMAccountName: %[1]s\nobjectGUID: %[1]s\nsAMAccountType: %[3]s\n%[4]s\n", name, slapd.People, kind, more)
	}
	ldif := entry("user", "805306368", "userAccountControl: 512\n") + entry("pc$", "805306369", "userAccountControl: 4096\n")
	t.Run("readable", func(t *testing.T) {
		_, s := serve(t, "ldaps", "", ldif)
		if l := mustRead(t, s); len(l.Accounts) != 1 || !slices.Equal(l.Accounts[0].Names, []string{"user"}) {
			t.Errorf("read %v", l.Accounts)
		}
	})
	t.Run("hidden", func(t *testing.T) {
		_, s := serve(t, "ldaps", "access to attrs=userAccountControl by * none\naccess to * by * read", ldif)
		wantFailure(t, s, "userAccountControl cannot be read")
	})
}

func TestARenamedAccountKeepsItsDevicesUntilItLeaves(t *testing.T) {
	directory, s := serve(t, "ldaps", "", slapd.Person("maiden")+slapd.Person("other"))
	w := newWorld(t, "maiden", "other")
	w.run(mustRead(t, s))
	directory.Change(func(conn *ldap.Conn) error {
		return conn.ModifyDN(ldap.NewModifyDNRequest(slapd.DN("maiden"), "uid=married", true, ""))
	})
	w.want(mustRead(t, s), "maiden: renamed")
	directory.Delete("married")
	w.want(mustRead(t, s), "maiden: left")
}

func TestAServerIsNamedOnlyByAnEncryptedURL(t *testing.T) {
	for _, url := range []string{"127.0.0.1", "ldapi:///socket", "http://127.0.0.1", "ldaps://user:secret@127.0.0.1", "ldaps://127.0.0.1/dc=org"} {
		wantFailure(t, Server{URL: url}, errBadURL.Error())
	}
}

func TestAStateThatCannotBeReadIsNotActive(t *testing.T) {
	const user = "objectGUID: 1\nuserAccountControl: 512\naccountExpires: 0"
	for hidden, ldif := range map[string]string{"accountExpires": slapd.Person("ann", user), "pwdAccountLockedTime": slapd.Person("ann"),
		"nsAccountLock": slapd.Person("ann", "nsAccountLock: TRUE"), "description": slapd.Person("ann", user)} {
		t.Run(hidden, func(t *testing.T) {
			_, s := serve(t, "ldaps", "access to attrs="+hidden+" by * none\naccess to * by * read", ldif)
			if unread := mustRead(t, s).Unread; strings.Contains(fmt.Sprint(unread), hidden+" cannot be read") != (hidden != "description") || hidden == "description" && unread != nil {
				t.Errorf("gave %v", unread)
			}
		})
	}
	for _, attribute := range []string{"userAccountControl", "accountExpires", "pwdEndTime", "nsAccountLock", "shadowExpire"} {
		_, err := Server{}.account(ldap.NewEntry("uid=ann", map[string][]string{attribute: {"soon"}}), time.Now())
		if err == nil || !strings.Contains(err.Error(), attribute) {
			t.Errorf("%s gave %v", attribute, err)
		}
	}
}

func TestAServerThatAllowsOnlySmallPagesIsRead(t *testing.T) {
	_, s := serve(t, "ldaps", "limits users size.pr=100 size.prtotal=unlimited", manyPeople(250))
	if l := mustRead(t, s); len(l.Accounts) != 250 {
		t.Errorf("read %d accounts", len(l.Accounts))
	}
}

func TestAnEntrySaysWhereItWasReadAndHowNewItIs(t *testing.T) {
	_, s := serve(t, "ldaps", "", slapd.Person("ann", "createTimestamp: 20200101000000Z", "modifyTimestamp: 20210101000000Z"))
	other, second := s, slapd.New(t, "", slapd.Person("ann"))
	other.URL, other.Roots = second.Start("ldaps"), second.Roots
	e := mustRead(t, s).Accounts[0].Entry
	if e.Made.Year() != 2020 || e.Changed.Year() != 2021 || e.Replica != mustRead(t, s).Replicas[0] || e.Replica == mustRead(t, other).Replicas[0] {
		t.Errorf("read %+v", e)
	}
}
