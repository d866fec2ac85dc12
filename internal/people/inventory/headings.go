package inventory

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/people/sheet"
)

type column string

const (
	request  column = "request"
	code     column = "code"
	name     column = "name"
	networks column = "network"
	tags     column = "tags"
	routes   column = "routes"
	expires  column = "expires"
	via      column = "via"
	voucher  column = "voucher"
	owner    column = "owner"
	replace  column = "replace"
)

type kind struct {
	column column
	sheet.Kind
}

func headed(c column, hints *regexp.Regexp, usual ...string) kind {
	return kind{c, sheet.Kind{Usual: usual, Hints: hints}}
}

var kinds = []kind{
	headed(request, nil, "request", "joinrequest"),
	headed(code, nil, "code"),
	headed(name, nil, "name", "devicename"),
	headed(networks, regexp.MustCompile(`network`), "network", "networks", "networkname"),
	headed(tags, nil, "tag", "tags"),
	headed(routes, nil, "route", "routes"),
	headed(expires, sheet.EndHints,
		"expires", "expire", "expiry", "expiration", "expireson", "expiresat", "expirydate", "expirationdate", "accessexpires", "accessends", "accessuntil"),
	headed(via, nil, "via"),
	headed(voucher, nil, "voucher"),
	headed(owner, regexp.MustCompile(`owner`), "owner", "deviceowner", "ownedby"),
	headed(replace, regexp.MustCompile(`replac`), "replace", "replaces"),
}

func columnOf(heading string) column {
	letters := strings.Join(sheet.Words(sheet.Remark.ReplaceAllString(heading, "")), "")
	for _, k := range kinds {
		if slices.Contains(k.Usual, letters) {
			return k.column
		}
	}
	return ""
}

func isKnown(heading string) bool { return columnOf(heading) != "" }

// checkIgnored refuses a heading that looks like one which the table lacks.
func (h header) checkIgnored(headings []string) error {
	for _, k := range kinds {
		_, present := h.index[k.column]
		if i := slices.IndexFunc(headings, k.Resembles); i >= 0 && !present {
			return fmt.Errorf("%w: the column %.60q may mean %q, and would not be read: head it %[3]q, or if it means something else add an empty column with that heading",
				wire.ErrMalformed, headings[i], k.column)
		}
	}
	return nil
}
