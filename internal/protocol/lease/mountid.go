package lease

// squashBit is set in exactly those mount IDs that are drawn for a certificate with root squash.
const squashBit = relayBit >> 1

// readOnlyBit is set in exactly those that are drawn for a read-only certificate.
const readOnlyBit = squashBit >> 1

// NewMountID returns the ID of a new mount.
func NewMountID(random uint64, hasRootSquash bool) uint64 {
	mount := max(random%readOnlyBit, 1)
	if hasRootSquash {
		mount |= squashBit
	}
	return mount
}

// IsSquashedMountID reports whether a certificate with root squash may use mount. It can thus never answer a recall,
// release a lock or commit in the name of a mount without root squash.
func IsSquashedMountID(mount uint64) bool { return mount&squashBit != 0 }

// MarkReadOnly returns the result of NewMountID for a read-only certificate.
func MarkReadOnly(mount uint64) uint64 { return mount | readOnlyBit }

// IsReadOnlyMountID reports whether a read-only certificate may use mount. It can thus never answer a recall, release a lock,
// abandon a mutation or report an exit in the name of a mount that can write.
func IsReadOnlyMountID(mount uint64) bool { return mount&readOnlyBit != 0 }
