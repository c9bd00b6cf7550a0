package fragment

import (
	"bytes"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// CheckName returns 0 if name can be an entry of directory.
func CheckName(directory uint64, name string) syscall.Errno {
	switch {
	case !IsDirectory(directory):
		return syscall.ENOTDIR
	case len(name) > MaxNameLength:
		return syscall.ENAMETOOLONG
	case name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00"):
		return syscall.EINVAL
	}
	return 0
}

// HasXattrNamespace reports whether extended attributes like name are supported. Of the system namespace, only POSIX ACLs are.
func HasXattrNamespace(name string) bool {
	return strings.HasPrefix(name, "user.") || strings.HasPrefix(name, "trusted.") || strings.HasPrefix(name, "security.") || permission.IsACLXattr(name)
}

// CheckXattr returns 0 if an extended attribute can have name and value.
func CheckXattr(name, value []byte) syscall.Errno {
	switch {
	case len(name) == 0 || len(name) > MaxNameLength:
		return syscall.ERANGE
	case bytes.IndexByte(name, 0) >= 0:
		return syscall.EINVAL
	case len(value) > MaxXattrBytes:
		return syscall.E2BIG
	}
	return 0
}

// ReparentsDirectory reports whether rename gives a directory a new parent, and so needs ancestor lists.
func ReparentsDirectory(rename *pb.Rename) bool {
	return rename.SourceDirectory != rename.TargetDirectory &&
		(IsDirectory(rename.Source.Child) || rename.Exchange && IsDirectory(rename.Target.Child))
}
