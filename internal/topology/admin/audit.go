package admin

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/audit"
)

// auditPageTimeout lets a page cross a busy link.
const auditPageTimeout = 30 * time.Second

// AuditRecords is sorted by time.
type AuditRecords struct {
	Records     []*audit.Record `json:"records"`
	Unreachable []SiteFailure   `json:"unreachable"`
}

// ReadAudit merges the logs of all nodes, and keeps the first record of each change. root is the path of a tree, or empty.
// isSelected must be safe for concurrent use.
func (client *Client) ReadAudit(ctx context.Context, since time.Time, root string, isSelected func(*audit.Record) bool) AuditRecords {
	result := AuditRecords{Records: []*audit.Record{}, Unreachable: []SiteFailure{}}
	var mutex sync.Mutex
	addRecords := func(records []*audit.Record, failure SiteFailure, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if result.Records = append(result.Records, records...); err != nil {
			failure.Error = err.Error()
			result.Unreachable = append(result.Unreachable, failure)
		}
	}
	askAllSites(client, func(site uint32) (none struct{}) {
		siteMap, err := client.GetSiteMap(ctx, site)
		addRecords(nil, SiteFailure{Site: client.GetSiteName(site)}, err)
		var reads sync.WaitGroup
		for _, node := range siteMap.GetNodes() {
			reads.Go(func() {
				records, err := client.readNodeAudit(ctx, site, node.Number, &pb.ReadAudit{SinceNs: since.UnixNano(), Path: []byte(root)}, isSelected)
				addRecords(records, SiteFailure{Site: client.GetSiteName(site), Node: client.GetNodeName(node.Number)}, err)
			})
		}
		reads.Wait()
		return none
	})
	slices.SortStableFunc(result.Records, func(left, right *audit.Record) int { return left.Time.Compare(right.Time) })
	isListed := map[string]bool{}
	result.Records = slices.DeleteFunc(result.Records, func(record *audit.Record) (isRepeated bool) {
		isRepeated, isListed[record.ID] = isListed[record.ID], record.ID != ""
		return isRepeated
	})
	return result
}

// readNodeAudit returns the records before a failure with it.
func (client *Client) readNodeAudit(ctx context.Context, site, node uint32, request *pb.ReadAudit, isSelected func(*audit.Record) bool) (records []*audit.Record, err error) {
	for {
		pageCtx, cancel := context.WithTimeout(ctx, auditPageTimeout)
		response, err := client.Call(pageCtx, &pb.AdminRequest{Site: site, Node: node, Kind: &pb.AdminRequest_ReadAudit{ReadAudit: request}})
		if cancel(); err != nil {
			return records, err
		}
		page := response.AuditPage
		for _, line := range page.GetLines() {
			record := new(audit.Record)
			if err := json.Unmarshal(line, record); err != nil {
				return records, err
			}
			if record.Action == audit.ActionGap || isSelected(record) {
				records = append(records, record)
			}
		}
		if request.File, request.Offset = page.GetFile(), page.GetOffset(); request.File == "" {
			return records, nil
		}
	}
}
