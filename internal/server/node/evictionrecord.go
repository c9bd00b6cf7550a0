package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

// evictionRecordSuffix extends the path of the witness file.
const evictionRecordSuffix = ".evictions"

// evictionRecord is a copy of the site map's evictions beside the witness file, so that a restore of the data directories undoes none.
// The file has witnessRecord.NodeHash, and then a SiteMap with only those.
type evictionRecord struct {
	path   string
	header []byte
	// timesAtStart is the result of indexEvictions for the file that the process has found. Only keepEvictions uses stored.
	timesAtStart map[string]time.Time
	stored       *pb.SiteMap
}

// loadEvictionRecord ignores the record of another node or cluster.
func loadEvictionRecord(witness *witnessFile, site uint32) (*evictionRecord, error) {
	record := &evictionRecord{path: witness.file.Name() + evictionRecordSuffix, header: binary.BigEndian.AppendUint64(nil, witness.nodeHash)}
	stored := new(pb.SiteMap)
	content, err := os.ReadFile(record.path)
	if encoded, isOwn := bytes.CutPrefix(content, record.header); isOwn {
		err = stored.UnmarshalVT(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the evictions in %q: %w; if you delete that file, the node uses those of its site", record.path, err)
	}
	stored.Site = site
	record.stored, record.timesAtStart = stored, indexEvictions(stored)
	return record, nil
}

// storeEvictions adds those of siteMap. It does not repeat a failed write.
func (record *evictionRecord) storeEvictions(siteMap *pb.SiteMap) error {
	added := subtractEvictions(siteMap, record.stored)
	if len(added) == 0 {
		return nil
	}
	if err := sitemap.AddEvictions(record.stored, added); err != nil {
		return err
	}
	return atomicfile.ReplaceContent(record.path, slices.Concat(record.header, state.Encode(record.stored)))
}

// subtractEvictions returns the evictions of siteMap that other lacks.
func subtractEvictions(siteMap, other *pb.SiteMap) []*pb.Eviction {
	return slices.DeleteFunc(slices.Clone(siteMap.Evictions), func(eviction *pb.Eviction) bool { return sitemap.HasEviction(other, eviction) })
}

// keepEvictions gives the record and the site map each other's evictions. The leader of that map delivers them to the other sites.
func (node *Node) keepEvictions(ctx context.Context) {
	record := node.evidence.evictions
	for isRunning := true; isRunning; {
		isRunning = clock.SleepFor(ctx, clock.GetTickDelay(evictionDeliveryInterval)) == nil
		siteMap := node.watcher.GetMap()
		if err := record.storeEvictions(siteMap); err != nil {
			node.logger.Error("cannot record the evictions, so a restore of the cluster may undo them", "error", err)
		}
		if missing := subtractEvictions(record.stored, siteMap); len(missing) > 0 && isRunning && node.admission.isServing() {
			changeCtx, cancel := context.WithTimeout(ctx, evictionDeliveryTimeout)
			_, err := node.routeAdminRequest(changeCtx, newEvictionRequest(node.site, missing).CloneVT())
			if cancel(); err != nil {
				node.logger.Debug("cannot restore evictions", "error", err)
			}
		}
	}
}

func newEvictionRequest(site uint32, evictions []*pb.Eviction) *pb.AdminRequest {
	return &pb.AdminRequest{Site: site, Kind: &pb.AdminRequest_ChangeMembership{ChangeMembership: &pb.MembershipChange{Evictions: evictions}}}
}
