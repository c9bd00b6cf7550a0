package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// The methods that inspect and change placement. All name sites as the cluster file does.
const (
	Locate     Method[struct{}, Location]       = "locate"
	LocateTree Method[struct{}, Distribution]   = "locate_tree"
	Move       Method[MoveParameters, struct{}] = "move"
	Hold       Method[HoldParameters, struct{}] = "hold"
)

// Location is where one file or directory is owned, and why.
type Location struct {
	Owner       string            `json:"owner"`
	Epoch       uint64            `json:"epoch"`
	Replicas    []string          `json:"replicas"`
	BytesBySite map[string]uint64 `json:"bytes_by_site"`
	// Placement says why the fragment is staying or moving.
	Placement string `json:"placement"`
	// HeldAt is the site of a hold, if there is one.
	HeldAt string `json:"held_at,omitempty"`
	// LastMove is absent if the fragment has never moved.
	LastMove *LastMove `json:"last_move,omitempty"`
	// Seal is present exactly if Sealed is set.
	Sealed bool      `json:"sealed"`
	Seal   *SealInfo `json:"seal,omitempty"`
}

// LastMove is the handoff to the current owner.
type LastMove struct {
	From   string    `json:"from"`
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
	// ReversalCount is the number of recent automatic moves before it. Each delays the next move.
	ReversalCount uint32 `json:"reversal_count"`
}

// Distribution is where a subtree is owned.
type Distribution struct {
	FragmentsBySite map[string]uint64 `json:"fragments_by_site"`
	BytesBySite     map[string]uint64 `json:"bytes_by_site"`
	// UnfinishedMoves has an element for each destination and failure of the moves that no command waits for.
	UnfinishedMoves []UnfinishedMove `json:"unfinished_moves,omitempty"`
}

// UnfinishedMove counts the fragments that "roamfs move" has not brought to a site.
type UnfinishedMove struct {
	To            string `json:"to"`
	FragmentCount uint64 `json:"fragments"`
	// Failure is absent while their owners are still trying.
	Failure string `json:"failure,omitempty"`
}

// MoveParameters are those of Move.
type MoveParameters struct {
	Site string `json:"site"`
	Wait bool   `json:"wait"`
}

// HoldParameters are those of Hold. An empty Site clears the hold.
type HoldParameters struct {
	Site string `json:"site"`
}

type placement struct {
	server *Server
	volume *volume.Volume
	names  *admin.Client
	// lifetime ends the tasks in background.
	lifetime   context.Context
	background errgroup.Group
}

// RegisterPlacement adds Locate, LocateTree, Survey, Count, Move, Hold, ChangeTree, Prefetch, Seal, Unseal, Protect and ListSources to server. The result
// waits for the background work, which stops when ctx ends.
func RegisterPlacement(ctx context.Context, server *Server, mounted *volume.Volume) (wait func()) {
	methods := &placement{server: server, volume: mounted, names: mounted.GetConnection().GetAdminClient(), lifetime: ctx}
	methods.background.SetLimit(maxBackgroundCount)
	Register(server, Locate, methods.locateInode)
	Register(server, LocateTree, methods.locateTree)
	Register(server, Survey, methods.surveyDirectory)
	Register(server, Count, methods.countTree)
	Register(server, Move, methods.moveTree)
	Register(server, Hold, methods.holdTree)
	Register(server, GetUsage, methods.getUsage)
	Register(server, SetQuota, methods.setQuota)
	Register(server, changeTree, methods.changeTree)
	Register(server, Prefetch, methods.prefetchTree)
	Register(server, Seal, methods.sealTree)
	Register(server, Protect, methods.protectTree)
	Register(server, Unseal, methods.unsealTree)
	Register(server, ListTrash, methods.listTrash)
	Register(server, restoreTrash, methods.restoreTrash)
	Register(server, ListSources, methods.listSources)
	Register(server, canonicalize, methods.canonicalizePath)
	Register(server, checkPaths, methods.checkPaths)
	Register(server, prefetchPaths, methods.prefetchPaths)
	return func() { _ = methods.background.Wait() }
}

// resolveTree returns the subtree at the command's path. The caller needs access to each inode.
func (call *Call) resolveTree(ctx context.Context, access permission.Access) (volume.Subtree, error) {
	permit := permission.NewSubtreeCheck(call.Caller, access)
	root, err := call.ResolvePath(ctx)
	if err == nil && access&permission.Write != 0 {
		err = call.mount.checkWritable()
	}
	if err != nil {
		return volume.Subtree{}, err
	}
	if permit != nil {
		err = permit(root.GetPermissions())
	}
	return volume.Subtree{Root: root.ID, Permit: permit, Report: call.ReportProgress}, err
}

func (methods *placement) locateInode(ctx context.Context, call *Call, _ struct{}) (Location, error) {
	inode, err := call.ResolvePath(ctx)
	if err != nil {
		return Location{}, err
	}
	found, err := methods.volume.Locate(ctx, inode.ID)
	if err != nil {
		return Location{}, err
	}
	names := methods.names
	location := Location{Owner: names.GetSiteName(found.OwnerSite), Epoch: found.Inode.Epoch, Placement: found.Placement, Replicas: found.Replicas, BytesBySite: methods.names.GetConfig().NameSites(found.BytesBySite)}
	location.Sealed, location.Seal = inode.IsSealed, describeSeal(found.Inode.Seal, names.GetConfig())
	if site := found.Inode.HoldSite; site != 0 {
		location.HeldAt = names.GetSiteName(site)
	}
	if move := found.Inode.LastMove; move != nil {
		location.LastMove = &LastMove{From: names.GetSiteName(move.SourceSite), Time: time.Unix(0, move.TimeNs).UTC(), Reason: move.Reason, ReversalCount: move.ReversalCount}
	}
	return location, nil
}

func (methods *placement) locateTree(ctx context.Context, call *Call, _ struct{}) (Distribution, error) {
	subtree, err := call.resolveTree(ctx, 0)
	if err != nil {
		return Distribution{}, err
	}
	found, err := methods.volume.LocateTree(ctx, subtree)
	return methods.nameDistribution(found), err
}

func (methods *placement) nameDistribution(found volume.Distribution) Distribution {
	config := methods.names.GetConfig()
	named := Distribution{FragmentsBySite: config.NameSites(found.FragmentsBySite), BytesBySite: config.NameSites(found.BytesBySite)}
	for order, count := range found.OrderCounts {
		named.UnfinishedMoves = append(named.UnfinishedMoves, UnfinishedMove{config.GetSiteName(order.DestinationSite), count, order.Failure})
	}
	slices.SortFunc(named.UnfinishedMoves, func(a, b UnfinishedMove) int {
		return cmp.Or(cmp.Compare(a.To, b.To), cmp.Compare(a.Failure, b.Failure))
	})
	return named
}

func (methods *placement) moveTree(ctx context.Context, call *Call, parameters MoveParameters) (none struct{}, err error) {
	site, err := methods.volume.GetConnection().GetConfig().FindSiteNumber(parameters.Site)
	if err != nil {
		return none, err
	}
	subtree, err := call.resolveTree(ctx, permission.Write)
	if err != nil {
		return none, err
	}
	return none, methods.volume.MoveTree(ctx, subtree, site, parameters.Wait)
}

func (methods *placement) holdTree(ctx context.Context, call *Call, parameters HoldParameters) (none struct{}, err error) {
	var site uint32
	if parameters.Site != "" {
		if site, err = methods.volume.GetConnection().GetConfig().FindSiteNumber(parameters.Site); err != nil {
			return none, err
		}
	}
	subtree, err := call.resolveTree(ctx, permission.Write)
	if err != nil {
		return none, err
	}
	return none, methods.volume.HoldTree(ctx, call.Caller, subtree, site)
}
