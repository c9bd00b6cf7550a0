// Package fsck audits a running cluster from the rows and extents that its replicas store.
//
// A scan reads each shard at all sites in ID order and joins the streams. Pages are snapshots, but
// of different instants, so the scan only collects suspects. A suspect is damage only if repeated
// point reads find it unchanged: epochs and versions never decrease, so two equal readings bound an
// instant at which all of their parts held together.
//
// Invariants:
//   - Memory is bounded by maxSuspectCount, by maxParentCount directories with their ancestors, by the
//     number of sealed trees, and by one page per site and concurrent shard.
//   - Nothing is called missing while a replica that may have it has not answered.
//   - The audit changes nothing, except that a node repairs a corrupt extent that it reads.
//   - A Recovery changes only what such an audit has confirmed, in steps that are atomic and may be repeated.
//
// A fragment that moves during the scan may be counted, and have its extents checked, zero times.
package fsck

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	concurrentShardCount = 16
	// maxDetailCount limits Report.Details and Report.Unreachable.
	maxDetailCount = 100
)

// Report is the result of an audit.
type Report struct {
	// Fragments counts the files and directories that are owned or in transfer.
	Fragments      int `json:"fragments"`
	MultipleOwners int `json:"multiple_owners"`
	// NoOwner counts the fragments that were handed to a site which does not have them.
	NoOwner int `json:"no_owner"`
	// InTransfer counts the fragments that were released and not yet installed. It is not damage.
	InTransfer int `json:"in_transfer"`
	// UnderReplicated counts the shards and extents that lack a replica. It is not damage.
	UnderReplicated int `json:"under_replicated"`
	// DanglingEntries counts the entries that their child does not link to, and the reverse.
	DanglingEntries int `json:"dangling_entries"`
	// Corrupt counts contradictory fragments, cycles of directories, shards with diverged replicas,
	// and extents that have a damaged replica or none.
	Corrupt int `json:"corrupt"`
	// Extents counts the references of files, sealed trees and their copies to extents.
	Extents int `json:"extents"`
	// SealedTrees counts the sealed trees. Each is one of Fragments.
	SealedTrees int `json:"sealed_trees"`
	// IncompleteFiles counts the files with extents that only a removed site had. It is not damage.
	IncompleteFiles int `json:"incomplete_files"`
	// RackViolations describes the replicas that share a rack although the site has another. They are not damage.
	RackViolations []string `json:"rack_violations,omitempty"`
	// DiskProblems describes the disks that are offline, or whose replicas are being copied again. Those replicas are counted separately.
	DiskProblems []string `json:"disk_problems,omitempty"`
	// Repair is present after a repair.
	Repair *RepairReport `json:"repair,omitempty"`
	// Unreachable names what could not be audited.
	Unreachable []string `json:"unreachable,omitempty"`
	// Details describes the first findings.
	Details []string `json:"details,omitempty"`
}

// GetError returns nil if the audit was complete and found no damage.
func (report *Report) GetError() (err error) {
	if count := report.MultipleOwners + report.NoOwner + report.DanglingEntries + report.Corrupt; count > 0 {
		err = fmt.Errorf("found %d damaged items", count)
	}
	if len(report.Unreachable) > 0 {
		err = errors.Join(err, fmt.Errorf("the audit is incomplete: %s", report.Unreachable[0]))
	}
	return err
}

// Options configures Run.
type Options struct {
	// SkipData checks that extent replicas exist without reading them.
	SkipData bool
	// ReportProgress, if not nil, is called after each shard, by one goroutine at a time.
	ReportProgress func(finishedShardCount, shardCount, fragmentCount int)
}

// audit is the state of one Run.
type audit struct {
	client  *admin.Client
	options Options
	sites   []admin.SiteStatus
	// removedSites is a bit set.
	removedSites uint32
	sleep        func(context.Context, time.Duration) error
	// damage is nil unless the audit is for a repair. It then checks no replicas.
	damage *damageList
	// losses is nil unless the audit is for ListLosses, which sets damage too.
	losses *lossSet

	mutex  sync.Mutex
	report Report
	// isUnreachable has the replica groups that failed a read. They are not asked again.
	isUnreachable map[siteShard]bool
	// edgeBalances counts each edge's entries minus its parent links, and omits zeros.
	edgeBalances map[edge]int
	suspects     []suspect
	// parents has the directories that were scanned and not yet searched for cycles.
	parents parentMap
	// seals has the sealed trees that the scan has found, unless it is for a repair.
	seals map[uint64]*pb.Seal
	// isReported keeps damage that several suspects lead to from being counted twice.
	isReported map[string]bool
	// detailFragments has finding.fragment for each element of report.Details.
	detailFragments []uint64
}

type siteShard struct{ site, shard uint32 }

// Run audits the cluster. It fails only if ctx ends; see Report.GetError.
func Run(ctx context.Context, client *admin.Client, options Options) (*Report, error) {
	audit := newAudit(client, client.GetStatus(ctx).Sites)
	audit.options = options
	audit.checkSites()
	return audit.scanCluster(ctx)
}

func newAudit(client *admin.Client, sites []admin.SiteStatus) *audit {
	return &audit{
		client: client, sites: sites, removedSites: client.GetConfig().GetRemovedSiteMask(), sleep: clock.SleepFor,
		suspects:      []suspect{ownerSuspect(fragment.RootID)},
		isUnreachable: map[siteShard]bool{}, edgeBalances: map[edge]int{}, isReported: map[string]bool{}, parents: parentMap{},
		seals: map[uint64]*pb.Seal{},
	}
}

func (audit *audit) scanCluster(ctx context.Context) (*Report, error) {
	var group errgroup.Group
	group.SetLimit(concurrentShardCount)
	shardCount, finishedCount := audit.client.GetConfig().ShardCount, 0
	for shard := range shardCount {
		group.Go(func() error {
			if audit.scanShard(ctx, shard); audit.damage == nil {
				audit.checkTrash(ctx, shard)
				audit.compareReplicas(ctx, shard)
			}
			audit.mutex.Lock()
			defer audit.mutex.Unlock()
			if finishedCount++; audit.options.ReportProgress != nil {
				audit.options.ReportProgress(finishedCount, int(shardCount), audit.report.Fragments)
			}
			return ctx.Err()
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	audit.checkSealedTrees(ctx)
	audit.report.SealedTrees = len(audit.seals)
	audit.recheckSuspects(ctx, audit.takeSuspects(0))
	audit.checkCycles(ctx, 0)
	if audit.damage == nil {
		audit.addDetailPaths(ctx)
	}
	slices.Sort(audit.report.Details)
	return &audit.report, ctx.Err()
}

func (audit *audit) checkSites() {
	for _, site := range audit.sites {
		if !site.IsReachable {
			audit.report.Unreachable = append(audit.report.Unreachable, fmt.Sprintf("site %s: %s", site.Name, site.Error))
			for shard := range audit.client.GetConfig().ShardCount {
				audit.isUnreachable[siteShard{site.Number, shard}] = true
			}
		}
		for _, violation := range site.RackViolations {
			audit.report.RackViolations = append(audit.report.RackViolations, fmt.Sprintf("%s: %v", site.Name, violation))
		}
		audit.report.DiskProblems = append(audit.report.DiskProblems, site.ListDiskProblems()...)
		for _, shard := range site.UnderReplicatedShards {
			audit.addFinding(&finding{kind: underReplicated, subject: fmt.Sprintf("shard %d at %s", shard, site.Name), detail: "has a replica that is silent or behind"})
		}
	}
}

// readPage returns nil if the shard is unreachable at site.
func (audit *audit) readPage(ctx context.Context, site uint32, read *pb.FsckRead) *pb.FsckPage {
	audit.mutex.Lock()
	isUnreachable := audit.isUnreachable[siteShard{site, read.Shard}]
	audit.mutex.Unlock()
	if isUnreachable {
		return nil
	}
	response, err := audit.client.Call(ctx, &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_ReadShard{ReadShard: read}})
	if err != nil {
		audit.addUnreachable(fmt.Sprintf("shard %d at %s: %v", read.Shard, audit.client.GetSiteName(site), err))
		audit.mutex.Lock()
		defer audit.mutex.Unlock()
		audit.isUnreachable[siteShard{site, read.Shard}] = true
	}
	return response.GetPage()
}

func (audit *audit) addUnreachable(description string) {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	if len(audit.report.Unreachable) < maxDetailCount {
		audit.report.Unreachable = append(audit.report.Unreachable, description)
	}
}

type findingKind int

const (
	multipleOwners findingKind = iota
	noOwner
	underReplicated
	danglingEntry
	corrupt
)

// finding is comparable, so that a recheck can tell whether it has changed.
type finding struct {
	kind            findingKind
	subject, detail string
	// fragment, if not 0, is named in subject. Its path is added to the description.
	fragment uint64
	// evidence holds the epochs and versions that the finding rests on.
	evidence string
}

func (audit *audit) addFinding(found *finding) {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	description := found.subject + " " + found.detail
	if audit.isReported[description] {
		return
	}
	if len(audit.isReported) < maxSuspectCount {
		audit.isReported[description] = true
	}
	report := &audit.report
	*[...]*int{
		multipleOwners: &report.MultipleOwners, noOwner: &report.NoOwner, underReplicated: &report.UnderReplicated,
		danglingEntry: &report.DanglingEntries, corrupt: &report.Corrupt,
	}[found.kind]++
	if len(report.Details) < maxDetailCount {
		report.Details, audit.detailFragments = append(report.Details, description), append(audit.detailFragments, found.fragment)
	}
}

// runAtSites runs function concurrently for each site and waits.
func (audit *audit) runAtSites(function func(index int, site uint32)) {
	var group sync.WaitGroup
	for index, site := range audit.sites {
		group.Go(func() { function(index, site.Number) })
	}
	group.Wait()
}
