package permission

import "slices"

// MayAdmitMoreUsers reports whether a user who cannot list or search a directory with before may do so with after.
func MayAdmitMoreUsers(before, after Attributes) bool {
	const readAndSearchBits = 0o555
	isChanged := after.Mode&^before.Mode&readAndSearchBits != 0 || after.UID != before.UID || after.GID != before.GID ||
		after.ACL != before.ACL && mayWidenGroupClass(before, after)
	return isChanged && !before.IsGrantedToEveryone(Read|Search)
}

// mayWidenGroupClass reports whether an entry grants more with after, or a removed one had excluded a user from what the remaining ones grant.
func mayWidenGroupClass(before, after Attributes) bool {
	earlierEntries, laterEntries := slices.Collect(before.listGroupClass()), slices.Collect(after.listGroupClass())
	exceeds := func(access Access, entry ACLEntry) bool { return access&^entry.Access&(Read|Search) != 0 }
	hasSameSubject := func(first, second ACLEntry) bool { return first.Tag == second.Tag && first.ID == second.ID }
	var groupAccess Access
	for _, later := range laterEntries {
		isCovered := slices.ContainsFunc(earlierEntries, func(earlier ACLEntry) bool { return hasSameSubject(earlier, later) && !exceeds(later.Access, earlier) })
		if !isCovered && later.Access&(Read|Search) != 0 {
			return true
		}
		if later.Tag == TagGroup {
			groupAccess |= later.Access
		}
	}
	return slices.ContainsFunc(earlierEntries, func(earlier ACLEntry) bool {
		isKept := slices.ContainsFunc(laterEntries, func(later ACLEntry) bool { return hasSameSubject(earlier, later) })
		return !isKept && (exceeds(Access(after.Mode), earlier) || earlier.Tag == TagUser && exceeds(groupAccess, earlier))
	})
}
