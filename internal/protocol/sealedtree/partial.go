package sealedtree

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// These keep the omissions of a mark under 9 KiB. Each read and each pin of the root carries them.
const (
	maxListedOmissionCount = 32
	maxOmissionPathBytes   = 256
)

// omissionPolicy lets a scheduled snapshot leave out the names that it cannot read. Its methods leave out nothing if it is nil.
type omissionPolicy struct {
	// omitsUnreachable is false for the first attempt in an outage, which may be only a failover.
	omitsUnreachable bool
	// lostExtents has those that an earlier attempt could not stage.
	lostExtents map[storedExtent]bool
	// isPresumedScheduled selects the unreachable sealed trees that are left out without an omission.
	isPresumedScheduled func(*pb.Entry) bool
}

type storedExtent struct {
	id   fragment.ExtentID
	site uint32
}

func getStoredExtent(extent *pb.Extent) storedExtent {
	return storedExtent{fragment.GetExtentID(extent), extent.Site}
}

// findCause reports whether err, from the read of a node, leaves that node out.
func (policy *omissionPolicy) findCause(err error) (cause pb.OmissionCause, isOmitted bool) {
	switch {
	case policy == nil:
		return 0, false
	case errors.Is(err, syscall.EHOSTUNREACH) && !errors.Is(err, holder.ErrExtentLost):
		return pb.OmissionCause_OMISSION_CAUSE_UNREACHABLE, policy.omitsUnreachable
	case errors.Is(err, syscall.EBUSY), errors.Is(err, syscall.EROFS):
		return pb.OmissionCause_OMISSION_CAUSE_BUSY, true
	}
	return pb.OmissionCause_OMISSION_CAUSE_UNREADABLE, errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EIO) || errors.Is(err, holder.ErrExtentLost)
}

func (policy *omissionPolicy) isOmittedAsUnreachable(err error) bool {
	cause, isOmitted := policy.findCause(err)
	return isOmitted && cause == pb.OmissionCause_OMISSION_CAUSE_UNREACHABLE
}

// omitNode leaves node out and returns nil if the options allow that for err. Otherwise it returns err.
func (build *builder) omitNode(node *builtNode, err error) error {
	cause, isOmitted := build.options.omissions.findCause(err)
	if !isOmitted || node.source == build.options.Source {
		return err
	}
	node.omission = &pb.Omission{Cause: cause}
	return nil
}

// findUnreachableSites returns those of the sites in the bit set siteMask whose shard of id does not answer.
func findUnreachableSites(cluster Cluster, id uint64, siteMask uint32) (unreachableSites uint32) {
	sites := fragment.ListSites(siteMask & getSiteMask(cluster))
	errs := make([]error, len(sites))
	_ = cluster.RunAll(len(sites), max(len(sites), 1), func(index int) error {
		errs[index] = sendReferences(cluster, id, &pb.AddReferences{Site: sites[index]})
		return nil
	})
	for index, site := range sites {
		if errors.Is(errs[index], syscall.EHOSTUNREACH) {
			unreachableSites |= 1 << site
		}
	}
	return unreachableSites
}

// omitUnavailableFiles follows assignExtentSites. It leaves out the files whose extents no reference could make durable.
func (build *builder) omitUnavailableFiles() {
	policy := build.options.omissions
	if policy == nil {
		return
	}
	var unreachableSites uint32
	if policy.omitsUnreachable {
		var siteMask uint32
		for _, node := range build.nodes {
			for _, extent := range listNodeExtents(node.SealedNode) {
				siteMask |= 1 << extent.Site
			}
		}
		unreachableSites = findUnreachableSites(build.cluster, build.draft, siteMask&^(1<<fragment.GetHome(build.draft)))
	}
	for _, node := range build.nodes {
		for _, extent := range listNodeExtents(node.SealedNode) {
			if unreachableSites&(1<<extent.Site) != 0 {
				node.omission = &pb.Omission{Cause: pb.OmissionCause_OMISSION_CAUSE_UNREACHABLE}
			} else if policy.lostExtents[getStoredExtent(extent)] {
				node.omission = &pb.Omission{Cause: pb.OmissionCause_OMISSION_CAUSE_UNREADABLE}
			}
		}
	}
	build.removeOmittedNodes()
}

// recordLostFile makes the next attempt leave node out, if the options allow that and err, from adding its references, will recur.
func (build *builder) recordLostFile(node *builtNode, err error) (isRecorded bool) {
	policy := build.options.omissions
	isLost := errors.Is(err, holder.ErrExtentLost) || node.hasRemovedExtents && errors.Is(err, syscall.EHOSTUNREACH)
	if policy == nil || !isLost {
		return false
	}
	build.mutex.Lock()
	defer build.mutex.Unlock()
	for _, slice := range node.Inode.Slices { // Its pack has the bytes of other files too.
		policy.lostExtents[getStoredExtent(slice.Extent)] = true
	}
	if packed := node.PackedContent; packed != nil && fragment.IsSealed(node.source) && len(node.Inode.Slices) == 0 {
		policy.lostExtents[getStoredExtent(packed.Extent)] = true
	}
	return true
}

// removeOmittedNodes removes the nodes with an omission, which have no children, and records each of their names in build.mark.
func (build *builder) removeOmittedNodes() {
	previous, isOmitted := build.nodes, func(node *builtNode) bool { return node.omission != nil }
	if !slices.ContainsFunc(previous, isOmitted) {
		return
	}
	getNode := func(id uint64) *builtNode { return previous[fragment.GetSealedIndex(id)] }
	for _, node := range previous {
		for index := 0; isOmitted(node) && index < len(node.links); index++ {
			build.recordOmission(getNode(node.links[index].Directory), node.links[index].Name, node.omission.Cause)
		}
	}
	build.nodes = slices.DeleteFunc(slices.Clone(previous), isOmitted)
	for index, node := range build.nodes {
		node.id = fragment.NewSealedID(build.draft, index, fragment.IsDirectory(node.id))
	}
	for _, node := range build.nodes {
		for _, link := range node.links {
			link.Directory = getNode(link.Directory).id
		}
		if node.children = slices.DeleteFunc(node.children, func(id uint64) bool { return isOmitted(getNode(id)) }); len(node.children) < len(node.Entries) {
			removeEntries(node.SealedNode, func(entry *pb.Entry) bool { return isOmitted(build.bySource[entry.Child]) })
		}
		for index, id := range node.children {
			node.children[index] = getNode(id).id
		}
	}
}

func (build *builder) recordOmission(directory *builtNode, name []byte, cause pb.OmissionCause) {
	mark := build.mark
	mark.OmissionCauses, mark.OmissionCount = mark.OmissionCauses|1<<cause, mark.OmissionCount+1
	if len(mark.Omissions) < maxListedOmissionCount {
		omittedPath := path.Join(build.formatPath(directory), string(name))
		mark.Omissions = append(mark.Omissions, &pb.Omission{Path: []byte(omittedPath[:min(len(omittedPath), maxOmissionPathBytes)]), Cause: cause})
	}
}

// explainOmissions returns nil if mark, which may be nil, has none.
func explainOmissions(mark *pb.ScheduledSnapshot) error {
	if len(mark.GetOmissions()) == 0 {
		return nil
	}
	first := mark.Omissions[0]
	text := fmt.Sprintf("%q omits %q, which is %s", mark.Name, first.GetPath(), fragment.FormatOmissionCause(first.GetCause()))
	if mark.OmissionCount > 1 {
		text += fmt.Sprintf(", and %d more", mark.OmissionCount-1)
	}
	return errors.New(text)
}
