package control

import (
	"context"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/permission"
)

const (
	surveyPageSize    = 40
	surveyConcurrency = 20
)

// Survey samples where the subdirectories of a directory are owned. Its work has a fixed bound, and
// does not count as use.
const Survey Method[SurveyParameters, SurveyPage] = "survey"

// SurveyParameters are those of Survey.
type SurveyParameters struct {
	// Offset is the number of subdirectories to skip, in the order of their names.
	Offset uint32 `json:"offset"`
}

// SurveyPage has up to PageSize of the Count subdirectories.
type SurveyPage struct {
	Subdirectories []SurveyedTree `json:"subdirectories"`
	Count          int            `json:"count"`
	PageSize       int            `json:"page_size"`
}

// SurveyedTree is the sample of one subdirectory.
type SurveyedTree struct {
	// Name may not be UTF-8.
	Name []byte `json:"name"`
	Distribution
	HeldAt string `json:"held_at,omitempty"`
	// IsPartial reports that fragments were left out, for the bound or for lack of permission.
	IsPartial bool   `json:"partial"`
	Error     string `json:"error,omitempty"`
}

func (methods *placement) surveyDirectory(ctx context.Context, call *Call, parameters SurveyParameters) (SurveyPage, error) {
	mayList := func(mode, uid, gid uint32) bool {
		return permission.IsGranted(call.Caller, permission.Read|permission.Search, mode, uid, gid)
	}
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
	if err != nil {
		return SurveyPage{}, err
	}
	page := SurveyPage{Count: len(entries), PageSize: surveyPageSize}
	entries = entries[min(int(parameters.Offset), len(entries)):]
	page.Subdirectories = make([]SurveyedTree, min(len(entries), surveyPageSize))
	var group errgroup.Group
	group.SetLimit(surveyConcurrency)
	for index := range page.Subdirectories {
		group.Go(func() error {
			sample, err := methods.volume.SampleTree(ctx, entries[index].Child, mayList)
			tree := &page.Subdirectories[index]
			*tree = SurveyedTree{Name: entries[index].Name, Distribution: methods.nameDistribution(sample.Distribution), IsPartial: sample.IsPartial}
			if sample.HoldSite != 0 {
				tree.HeldAt = methods.names.GetSiteName(sample.HoldSite)
			}
			if err != nil {
				tree.Error = err.Error()
			}
			return ctx.Err()
		})
	}
	return page, group.Wait()
}
