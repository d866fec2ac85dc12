package roster

import "qmesh/internal/base/wire"

// WasGateway reports whether a member, or one of the latest removed devices, has carried subnets or phones, or stood by to.
// Any voucher counts, since phones may use it as a hub.
func (r *Roster) WasGateway(key wire.Key) bool {
	place, _ := r.Place(key)
	switch {
	case place.Voucher, len(place.Routes)+len(r.Phones(key)) > 0, place.StandsBy != wire.Key{}, place.Promoted != wire.Key{}:
		return true
	case place.Successor != wire.Key{}:
		return r.WasGateway(place.Successor)
	}
	return false
}

// SkimGateways reads a change that has been checked before, and decodes only what shows which devices it makes gateways or removes.
// A hub does that for its whole log, whose enrolments would otherwise take a second.
func SkimGateways(r *wire.Reader) (c Change) {
	const removeField, addField, editField, vouchersField, replacesField = 4, 5, 6, 7, 22
	var added []byte
	for range r.Map() {
		switch field, item := r.Uint(), r.Item(); field {
		case removeField:
			c.Remove, _ = wire.Decode[[]wire.Key](item)
		case addField:
			added = item
		case editField:
			c.Edit, _ = wire.Decode[[]MemberEdit](item)
		case vouchersField:
			c.AddVouchers, _ = wire.Decode[[]wire.Key](item)
		case replacesField:
			c.Replaces, _ = wire.Decode[wire.Key](item)
		}
	}
	members := wire.NewReader(added)
	for range members.Array(1) {
		if record := members.Item(); c.Replaces != (wire.Key{}) || hasGatewayOrRoutes(record) {
			m, _ := wire.Decode[Member](record)
			c.Add = append(c.Add, m)
		}
	}
	return c
}

func hasGatewayOrRoutes(member []byte) bool {
	const viaField, routesField = 7, 8
	r := wire.NewReader(member)
	for range r.Map() {
		if field := r.Uint(); field == viaField || field == routesField {
			return true
		}
		r.Item()
	}
	return false
}
