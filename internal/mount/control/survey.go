package control

import (
	"context"
	"errors"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

const (
	surveyPageSize = 40
	// maxCountedFragments bounds the work of one Count. It is well above the size of a shot.
	maxCountedFragments = 250_000
)

// Survey lists the subdirectories of a directory, and Count reports where a subtree is owned. Their work
// has a fixed bound, and does not count as use.
const (
	Survey Method[SurveyParameters, SurveyPage] = "survey"
	Count  Method[struct{}, TreeCount]          = "count"
)

// SurveyParameters are those of Survey.
type SurveyParameters struct {
	// Offset is the number of subdirectories to skip, in the order of their names.
	Offset uint32 `json:"offset"`
}

// SurveyPage has the names, which may not be UTF-8, of up to PageSize of the Count subdirectories.
type SurveyPage struct {
	Subdirectories [][]byte `json:"subdirectories"`
	Count          int      `json:"count"`
	PageSize       int      `json:"page_size"`
	// Owner and Placement are those of the directory itself, as in Location.
	Owner     string `json:"owner,omitempty"`
	Placement string `json:"placement,omitempty"`
	// Refusal is why the directory cannot be listed. Subdirectories then has only those that lead to this site's files.
	Refusal string `json:"refusal,omitempty"`
}

// TreeCount is the result of Count.
type TreeCount struct {
	Distribution
	HeldAt string `json:"held_at,omitempty"`
	// IsSealed states that the subtree's root is in a sealed tree, which is then the only one of SealedTreeCount.
	IsSealed        bool `json:"sealed"`
	SealedTreeCount int  `json:"sealed_trees"`
	// CopiesBySite and PendingCopiesBySite count those trees by the sites in SealInfo.
	CopiesBySite        map[string]int `json:"copies_by_site"`
	PendingCopiesBySite map[string]int `json:"pending_copies_by_site"`
	// UsesLocalCopy is that of volume.TreeCount.
	UsesLocalCopy bool       `json:"from_local_copy,omitempty"`
	Moves         []TreeMove `json:"moves"`
	// Refusals has the causes for some of the RefusalCount fragments that were unreachable.
	Refusals     []string `json:"refusals,omitempty"`
	RefusalCount int      `json:"refusal_count"`
	// IsPartial reports that fragments were left out, so the values are only lower bounds.
	IsPartial bool   `json:"partial"`
	Error     string `json:"error,omitempty"`
}

// TreeMove is volume.TreeMove with the names of its sites.
type TreeMove struct {
	From        string   `json:"from"`
	To          string   `json:"to"`
	Directory   [][]byte `json:"directory"`
	MovingCount int      `json:"moving"`
	MovedCount  int      `json:"moved"`
}

func (methods *placement) surveyDirectory(ctx context.Context, call *Call, parameters SurveyParameters) (SurveyPage, error) {
	directory, err := call.ResolvePath(ctx)
	if err == nil && directory.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		err = syscall.ENOTDIR
	} else if err == nil {
		err = call.CheckAccess(directory, permission.Read|permission.Search)
	}
	if err != nil {
		return SurveyPage{}, err
	}
	entries, err := methods.volume.ListSubdirectories(ctx, directory.ID)
	page := SurveyPage{Subdirectories: [][]byte{}, PageSize: surveyPageSize}
	if errors.Is(err, syscall.EHOSTUNREACH) {
		page.Refusal = call.nameResolvedPath(err).Error()
		entries, err = methods.volume.ListReachableSubdirectories(ctx, directory.ID)
	} else if location, err := methods.volume.Locate(ctx, directory.ID); err == nil {
		page.Owner, page.Placement = methods.names.GetSiteName(location.OwnerSite), location.Placement
	}
	page.Count = len(entries)
	entries = entries[min(int(parameters.Offset), len(entries)):]
	for _, entry := range entries[:min(len(entries), surveyPageSize)] {
		page.Subdirectories = append(page.Subdirectories, entry.Name)
	}
	return page, err
}

func (methods *placement) countTree(ctx context.Context, call *Call, _ struct{}) (TreeCount, error) {
	root, err := call.ResolvePath(ctx)
	if err != nil {
		return TreeCount{}, err
	}
	count, err := methods.volume.CountTree(ctx, root.ID, call.resolvedPath, maxCountedFragments, func(directory permission.Attributes) bool {
		return permission.IsGranted(call.Caller, permission.Read|permission.Search, directory)
	})
	result := TreeCount{
		Distribution: methods.nameDistribution(count.Distribution), IsPartial: count.IsPartial, UsesLocalCopy: count.UsesLocalCopy,
		Moves: []TreeMove{}, Refusals: count.Refusals, RefusalCount: count.RefusalCount,
		IsSealed: root.IsSealed, SealedTreeCount: len(count.Seals), CopiesBySite: map[string]int{}, PendingCopiesBySite: map[string]int{},
	}
	for seal := range count.Seals {
		info := describeSeal(seal, methods.names.GetConfig())
		for _, site := range info.Copies {
			result.CopiesBySite[site]++
		}
		for _, site := range info.PendingCopies {
			result.PendingCopiesBySite[site]++
		}
	}
	for _, move := range count.Moves {
		result.Moves = append(result.Moves, TreeMove{
			From: methods.names.GetSiteName(move.SourceSite), To: methods.names.GetSiteName(move.DestinationSite),
			Directory: move.ListNames(), MovingCount: move.MovingCount, MovedCount: move.MovedCount,
		})
	}
	if count.HoldSite != 0 {
		result.HeldAt = methods.names.GetSiteName(count.HoldSite)
	}
	if err != nil {
		result.Error = call.nameResolvedPath(err).Error()
	}
	return result, ctx.Err()
}
