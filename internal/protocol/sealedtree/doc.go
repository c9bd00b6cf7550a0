// Package sealedtree is a mount's side of sealed trees: it reads manifests, and it seals, copies and
// unseals. It does its I/O and its concurrency through a Cluster, so the seeded simulation runs it too.
//
// Invariants:
//   - Nothing is visible before one Publish mutation, which needs the write lease of a draft. Whatever a
//     failed or crashed operation leaves behind, the shards remove without this mount.
//   - A directory is frozen before it is listed, and nothing is thawed before the draft is decided, so a
//     tree that replaces its source is that source at one instant.
//   - A snapshot is the saved state of its source at one instant of the call. It freezes nothing (see capture).
//     A scheduled one may lack the names that its mark counts.
//   - Each extent of a manifest has a reference, and has been staged since, before the tree is published.
//   - A tree with copies has its root and each extent at two sites, and no other tree absorbs it.
//   - Between a freeze and the decision, no step waits for a mutation of its own mount.
//
// journal/sealed-trees.md, live-snapshots.md and protection.md explain the design.
package sealedtree

import (
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Cluster is one mount's access to the shards and extents. Its errors unwrap to a syscall.Errno.
type Cluster interface {
	GetSite() uint32
	// ListSites returns the sites that have not been removed, in ascending order.
	ListSites() []uint32
	// IsFormatActive reports whether the mount may write version.
	IsFormatActive(version format.Version) bool
	// Call returns the successful reply to a request about message.Fragment. A deleted fragment gives ESTALE.
	Call(message *pb.Message) (*pb.Reply, error)
	// Mutate applies mutation at most once. It keeps no lease, so the mount's caches are recalled like any others.
	Mutate(mutation *pb.Mutation) (*pb.Reply, error)
	// HoldDraft keeps draft and its write lease until release is called, which gives the lease up if it still exists.
	HoldDraft(draft uint64) (release func())
	// LoadTree returns the tree of a sealed root.
	LoadTree(root uint64) (*Tree, error)
	// NewExtent returns an unused ID at the mount's site.
	NewExtent() *pb.Extent
	PutExtent(claim *pb.ExtentClaim, data []byte) error
	ReadSlice(slice *pb.Slice) ([]byte, error)
	// RunAll calls function for each index below count, at most limit at a time, until the first error.
	RunAll(count, limit int, function func(index int) error) error
	// Sleep fails if the call is interrupted.
	Sleep(duration time.Duration) error
	// ReportProgress adds to the numbers of finished nodes and of their bytes.
	ReportProgress(nodeCount, byteCount uint64)
}

func callTree(cluster Cluster, id uint64, class pb.Class, request *pb.TreeRequest) (*pb.Reply, error) {
	return cluster.Call(&pb.Message{Fragment: id, Class: class, Body: &pb.Message_TreeRequest{TreeRequest: request}})
}
