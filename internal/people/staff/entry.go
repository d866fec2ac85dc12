package staff

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	ber "github.com/go-asn1-ber/asn1-ber"
	"github.com/go-ldap/ldap/v3"
)

var stateAttributes = []string{
	"entryUUID", "objectGUID", "nsUniqueId", "createTimestamp", "modifyTimestamp", "whenCreated", "whenChanged",
	"userAccountControl", "accountExpires", "pwdAccountLockedTime", "pwdEndTime", "nsAccountLock", "krbPrincipalExpiration", "shadowExpire",
}

// account reads an entry. One that is locked out for wrong passwords still has a person at work.
func (s Server) account(e *ldap.Entry, now time.Time) (a Account, _ error) {
	const (
		accountDisable = 2
		// Windows counts in steps of 100 ns from 1601.
		stepsASecond, secondsTo1970 = 10_000_000, 11_644_473_600
		secondsADay, lastDay        = 24 * 60 * 60, 2_900_000
	)
	for _, attribute := range s.Attributes {
		a.Names = append(a.Names, e.GetEqualFoldAttributeValues(attribute)...)
	}
	v := &values{entry: e}
	a.ID = cmp.Or(hex.EncodeToString(e.GetEqualFoldRawAttributeValue("objectGUID"))+v.text("entryUUID"), v.text("nsUniqueId"))
	if v.lacks("userAccountControl") {
		return a, errors.New("its userAccountControl cannot be read, so it may be disabled; let --bind read that, or leave it out with --filter")
	}
	ends := []time.Time{v.time("pwdEndTime")}
	if end := v.time("krbPrincipalExpiration"); end.Unix() > 0 { // Kerberos writes "never" as the start of 1970
		ends = append(ends, end)
	}
	if steps := v.number("accountExpires"); steps > 0 {
		ends = append(ends, time.Unix(steps/stepsASecond-secondsTo1970, 0))
	}
	if days := v.number("shadowExpire"); days > 0 {
		ends = append(ends, time.Unix(min(days, lastDay)*secondsADay, 0))
	}
	for _, end := range ends {
		if a.Entry.Ends.IsZero() || !end.IsZero() && end.Before(a.Entry.Ends) {
			a.Entry.Ends = end
		}
	}
	a.Entry.Made, a.Entry.Changed = cmp.Or(v.time("createTimestamp"), v.time("whenCreated")), cmp.Or(v.time("modifyTimestamp"), v.time("whenChanged"))
	expired := !a.Entry.Ends.IsZero() && !a.Entry.Ends.After(now)
	lockedForGood := v.time("pwdAccountLockedTime").Year() < 1 // OpenLDAP's mark is the year 0
	disabled := v.number("userAccountControl")&accountDisable != 0 || v.flag("nsAccountLock")
	a.Active = !expired && !lockedForGood && !disabled
	return a, v.err
}

// values reads an entry's attributes. One that is absent is zero, and err names the first that has no meaning.
type values struct {
	entry *ldap.Entry
	err   error
}

func (v *values) text(attribute string) string { return v.entry.GetEqualFoldAttributeValue(attribute) }

// lacks is about an attribute that Active Directory gives to every user.
func (v *values) lacks(attribute string) bool {
	return v.text("objectGUID") != "" && v.text(attribute) == ""
}

func parse[T any](v *values, attribute string, read func(string) (T, error)) (value T) {
	text := strings.TrimSpace(v.text(attribute))
	if text == "" {
		return value
	}
	value, err := read(text)
	if err != nil && v.err == nil {
		v.err = fmt.Errorf("its %s is %.40q, which cannot be read; mend that, or leave it out with --filter", attribute, text)
	}
	return value
}

func (v *values) number(attribute string) int64 {
	return parse(v, attribute, func(text string) (int64, error) { return strconv.ParseInt(text, 10, 64) })
}

func (v *values) flag(attribute string) bool {
	return parse(v, attribute, func(text string) (bool, error) { return strconv.ParseBool(strings.ToLower(text)) })
}

func (v *values) time(attribute string) time.Time {
	return parse(v, attribute, func(text string) (time.Time, error) { return ber.ParseGeneralizedTime([]byte(text)) })
}

// unread says if the server keeps back an attribute that may show an entry to be a leaver's. OpenLDAP and 389 leave such a one
// out in silence, and show the difference only when it is asked to compare it. That takes a request, so it is done for a sample.
func unread(conn *ldap.Conn, e *ldap.Entry, sampled bool) error {
	v := values{entry: e}
	if v.lacks("accountExpires") {
		return errors.New("accountExpires cannot be read, so whoever has expired stays; add it to the global catalog's attributes, or read a domain on port 636")
	}
	if !sampled || v.text("objectGUID") != "" && v.text("entryUUID") == "" {
		return nil
	}
	const someTime = "20000101000000Z"
	probes := [][2]string{{"nsAccountLock", "TRUE"}}
	if openLDAP := v.text("entryUUID") != "" && v.text("nsUniqueId") == ""; openLDAP {
		probes = append(probes, [][2]string{{"pwdAccountLockedTime", someTime}, {"pwdEndTime", someTime}, {"shadowExpire", "1"}}...)
	}
	for _, probe := range probes {
		if _, err := conn.Compare(e.DN, probe[0], probe[1]); ldap.IsErrorWithCode(err, ldap.LDAPResultInsufficientAccessRights) {
			return fmt.Errorf("%s cannot be read, so whoever it shuts out stays; let --bind read and compare that", probe[0])
		}
	}
	return nil
}
