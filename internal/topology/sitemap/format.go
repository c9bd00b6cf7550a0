package sitemap

import (
	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// raiseFormats raises the stages of siteMap to those of change. A stage implies the earlier ones.
func raiseFormats(siteMap *pb.SiteMap, change *pb.FormatStages) error {
	if change == nil {
		return nil
	}
	current, next := siteMap.Formats, &pb.FormatStages{}
	next.Active = max(current.GetActive(), change.Active)
	next.Required = max(current.GetRequired(), change.Required, next.Active)
	next.Prepared = max(current.GetPrepared(), change.Prepared, next.Required)
	siteMap.Formats = next
	// A format that no program knows would stop all nodes for good.
	return format.Check(format.Decode(max(change.Prepared, change.Required, change.Active)), format.Latest)
}

// GetActiveFormat returns the format that the newest known map has activated.
func (watcher *Watcher) GetActiveFormat() format.Version {
	return format.Decode(watcher.GetMap().Formats.GetActive())
}

// IsFormatActive reports whether this node or mount may write version. A node's data directory then has that version.
func (watcher *Watcher) IsFormatActive(version format.Version) bool {
	return watcher.GetActiveFormat() >= version
}
