package fragment

import (
	"strings"
	"syscall"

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

// ReparentsDirectory reports whether rename gives a directory a new parent, and so needs ancestor lists.
func ReparentsDirectory(rename *pb.Rename) bool {
	return rename.SourceDirectory != rename.TargetDirectory &&
		(IsDirectory(rename.Source.Child) || rename.Exchange && IsDirectory(rename.Target.Child))
}
