package control

import (
	"context"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The methods of usage and quotas.
const (
	GetUsage Method[struct{}, TreeUsage] = "usage"
	SetQuota Method[Quota, struct{}]     = "set_quota"
)

// Quota has 0 for no limit.
type Quota struct {
	ByteLimit uint64 `json:"bytes,omitempty"`
	// FileLimit includes directories.
	FileLimit uint64 `json:"files,omitempty"`
}

// TreeUsage is the size of what is below a directory.
type TreeUsage struct {
	ByteCount         uint64            `json:"bytes"`
	FileCount         uint64            `json:"files"`
	DirectoryCount    uint64            `json:"directories"`
	BytesBySite       map[string]uint64 `json:"bytes_by_site"`
	FilesBySite       map[string]uint64 `json:"files_by_site"`
	DirectoriesBySite map[string]uint64 `json:"directories_by_site"`
	// The counts have each change that is older than AgeSeconds, unless IsComplete is false. Failures then has the cause for each site.
	AgeSeconds float64           `json:"age_s"`
	IsComplete bool              `json:"complete"`
	Failures   map[string]string `json:"failures,omitempty"`
	// Quota is that of the directory itself.
	Quota *Quota `json:"quota,omitempty"`
}

func addSiteCount(sum *uint64, countsBySite map[string]uint64, site string, count int64) {
	if count > 0 {
		*sum, countsBySite[site] = min(*sum+uint64(count), math.MaxInt64), uint64(count)
	}
}

func (methods *placement) getUsage(ctx context.Context, call *Call, _ struct{}) (TreeUsage, error) {
	subtree, err := call.resolveTree(ctx, 0)
	if err != nil {
		return TreeUsage{}, err
	}
	sites, err := methods.volume.GetTreeUsage(ctx, subtree)
	usage := TreeUsage{BytesBySite: map[string]uint64{}, FilesBySite: map[string]uint64{}, DirectoriesBySite: map[string]uint64{}, Failures: map[string]string{}}
	for _, site := range sites {
		name := methods.names.GetSiteName(site.Site)
		addSiteCount(&usage.ByteCount, usage.BytesBySite, name, state.DecodeTotals(site.Totals).GetClampedBytes())
		addSiteCount(&usage.FileCount, usage.FilesBySite, name, site.Totals.GetFileCount())
		addSiteCount(&usage.DirectoryCount, usage.DirectoriesBySite, name, site.Totals.GetDirectoryCount())
		usage.AgeSeconds = max(usage.AgeSeconds, time.Duration(site.AgeNs).Round(time.Millisecond).Seconds())
		if site.IsCounting {
			usage.Failures[name] = "it is still counting after a start or a change of leader"
		} else if site.IsUnreachable {
			usage.Failures[name] = "it does not answer"
		}
		if site.Quota != nil {
			usage.Quota = &Quota{site.Quota.ByteLimit, site.Quota.FileLimit}
		}
	}
	usage.IsComplete = len(usage.Failures) == 0
	return usage, err
}

func (methods *placement) setQuota(ctx context.Context, call *Call, quota Quota) (none struct{}, err error) {
	if !call.IsPrivileged() || methods.volume.HasRootSquash() {
		return none, fmt.Errorf("only root, on a mount without root squash, may change a quota: %w", syscall.EPERM)
	}
	subtree, err := call.resolveTree(ctx, permission.Write)
	switch {
	case err != nil:
		return none, err
	case !fragment.IsDirectory(subtree.Root):
		return none, syscall.ENOTDIR
	case fragment.IsSealed(subtree.Root):
		return none, fmt.Errorf("a sealed tree cannot grow: %w", syscall.EROFS)
	}
	return none, methods.volume.SetQuota(ctx, subtree.Root, &pb.Quota{ByteLimit: quota.ByteLimit, FileLimit: quota.FileLimit})
}
