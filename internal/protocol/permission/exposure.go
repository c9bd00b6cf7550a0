package permission

// MayAdmitMoreUsers reports whether a user who cannot list or search a directory with before may do so with after.
func MayAdmitMoreUsers(before, after Attributes) bool {
	const readAndSearchBits = 0o555
	isChanged := after.Mode&^before.Mode&readAndSearchBits != 0 || after.UID != before.UID || after.GID != before.GID || after.ACL != before.ACL
	return isChanged && !before.IsGrantedToEveryone(Read|Search)
}
