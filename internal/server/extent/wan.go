package extent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/server/gateway"
	"github.com/guhl-pictures/roamfs/internal/topology/extentclient"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

// locateTimeout limits the search for another copy while Extent.site is unreachable, so that the
// search delays a refusal by less than a second.
const locateTimeout = 700 * time.Millisecond

// Gateway is the part of *gateway.Gateway that a Service uses.
type Gateway interface {
	CallWithPriority(ctx context.Context, site uint32, priority *gateway.Priority, service transport.Service, request []byte) ([]byte, error)
	HandleCalls(service transport.Service, handler gateway.CallHandler)
	GetRoundTripTime(site uint32) time.Duration
}

// recordArrival counts byteCount from site in window.
func (service *Service) recordArrival(window *linkWindow, site uint32, byteCount int) {
	now := clock.Now()
	window.recordArrival(int64(byteCount), window.excludeQueueing(site, service.config.Gateway.GetRoundTripTime(site), now), now)
}

// handleWANCall is the gateway.CallHandler of transport.ServiceExtent.
func (service *Service) handleWANCall(ctx context.Context, _ uint32, request []byte) (transport.Payload, error) {
	return service.serveRequest(ctx, request, service.handleRemoteRequest), nil
}

// handleRemoteRequest compresses the blocks that a reader at another site needs. Those of a move do not repay the gateway's time.
func (service *Service) handleRemoteRequest(ctx context.Context, request *pb.ExtentRequest) (extentrpc.Response, error) {
	response, err := service.handleSiteRequest(ctx, request)
	if read := request.GetReadStored(); err == nil && read != nil && read.Class != pb.Class_CLASS_MIGRATION {
		response = extentrpc.CompressBlocks(response)
	}
	return response, err
}

// handleSiteRequest answers for the whole site. It never calls another site.
func (service *Service) handleSiteRequest(ctx context.Context, request *pb.ExtentRequest) (extentrpc.Response, error) {
	switch kind := request.Kind.(type) {
	case *pb.ExtentRequest_ReadStored, *pb.ExtentRequest_Locate:
		read := cmp.Or(request.GetReadStored(), request.GetLocate())
		if err := extentrpc.ValidateRead(read, extentrpc.MaxReadBlockCount); err != nil {
			return extentrpc.Response{}, err
		}
		return service.client.CallHolder(ctx, request, read)
	case *pb.ExtentRequest_SuggestAudit:
		err := extentrpc.ValidateClaims(kind.SuggestAudit.GetClaims())
		if err == nil {
			service.distributeHints(ctx, kind.SuggestAudit.GetClaims())
		}
		return extentrpc.Response{}, err
	default:
		return extentrpc.Response{}, fmt.Errorf("%w: another site may not send %T", extentrpc.ErrInvalid, kind)
	}
}

// callSite sends request once to handleSiteRequest at site, which may be the node's own.
func (service *Service) callSite(ctx context.Context, site uint32, priority *gateway.Priority, request *pb.ExtentRequest) (extentrpc.Response, error) {
	if site == service.config.Site {
		return service.handleSiteRequest(ctx, request)
	}
	buffer, err := service.config.Gateway.CallWithPriority(ctx, site, priority, transport.ServiceExtent, bytes.Join(extentrpc.EncodeMessage(request, nil), nil))
	var received extentrpc.Response
	switch {
	case errors.Is(err, gateway.ErrUnreachable):
		err = &extentrpc.UnavailableError{SilentSince: time.Now().Add(-fragment.RefusalTimeout), Cause: err}
	case err != nil:
		err = extentrpc.NewUnavailableError(err)
	default:
		received, err = extentrpc.DecodeResponse(request, buffer)
	}
	if err != nil {
		return extentrpc.Response{}, fmt.Errorf("site %d: %w", site, err)
	}
	return received, nil
}

// receiveFromAnySite makes one attempt to set the result of active. Extent.site costs one round
// trip. Only if it fails are the other sites asked, and its error is returned if they fail too.
// A removed site has given no answer, so the result then depends on the others.
func (service *Service) receiveFromAnySite(ctx context.Context, active *fetch) error {
	sourceErr := service.checkRemoval(active.extent.Site)
	isRemoved := sourceErr != nil
	if !isRemoved {
		sourceErr = service.receiveFromSite(ctx, active.extent.Site, active)
	}
	if sourceErr == nil || errors.Is(sourceErr, extentrpc.ErrInvalid) || ctx.Err() != nil {
		return sourceErr
	}
	site, failures := service.locateCopy(ctx, active, extentrpc.IsUnavailable(sourceErr))
	if site == 0 && isRemoved {
		err := combineLocateFailures(failures)
		if errors.Is(err, extentrpc.ErrIncompleteSearch) {
			service.counters.incompleteSearchCount.Add(1)
		}
		return cmp.Or(err, sourceErr)
	} else if site == 0 {
		return sourceErr
	}
	if err := service.receiveFromSite(ctx, site, active); err != nil {
		return extentrpc.NewUnavailableError(sourceErr, err)
	}
	return nil
}

// combineLocateFailures returns nil only if each voter of each site has answered that it has no copy.
func combineLocateFailures(failures []error) error {
	if unanswered := slices.DeleteFunc(slices.Clone(failures), isWithoutGoodCopy); len(unanswered) > 0 {
		return extentrpc.NewUnavailableError(unanswered...)
	}
	for _, kind := range []error{extentrpc.ErrIncompleteSearch, extentrpc.ErrCorrupt} {
		if index := slices.IndexFunc(failures, func(err error) bool { return errors.Is(err, kind) }); index >= 0 {
			return failures[index]
		}
	}
	return nil
}

// checkRemoval fails with ErrNotFound if site was removed from the cluster.
func (service *Service) checkRemoval(site uint32) error {
	if isRemoved := service.config.IsSiteRemoved; isRemoved != nil && isRemoved(site) {
		return &extentrpc.CodedError{Kind: extentrpc.ErrNotFound, Text: fmt.Sprintf("the extent was lost with site %d, which was removed, and no other site has a copy", site)}
	}
	return nil
}

func (service *Service) receiveFromSite(ctx context.Context, site uint32, active *fetch) error {
	request := extentrpc.NewReadStoredRequest(active.buildRead())
	received, err := service.callSite(ctx, site, active.priority, request)
	if err == nil {
		active.run, active.buffer, active.isFromWAN = received.GetRun(active.blocks.First), received.Buffer, site != service.config.Site
	}
	return err
}

// locateCopy returns the first site other than Extent.site that reports good blocks for active, or 0 and the errors received.
// Asking all sites for the blocks themselves would save a round trip, but transfer them several times.
func (service *Service) locateCopy(ctx context.Context, active *fetch, hasTimeout bool) (site uint32, failures []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sites := slices.DeleteFunc(slices.Clone(service.config.Sites()), func(site uint32) bool { return site == active.extent.Site })
	request := &pb.ExtentRequest{Kind: &pb.ExtentRequest_Locate{Locate: active.buildRead()}}
	type locateResult struct {
		site uint32
		err  error
	}
	results := make(chan locateResult, len(sites))
	for _, site := range sites {
		go func() {
			_, err := service.callSite(ctx, site, active.priority, request)
			results <- locateResult{site, err}
		}()
	}
	ticker := time.NewTicker(extentclient.SuspicionTick)
	defer ticker.Stop()
	for pendingCount, waited := len(sites), time.Duration(0); pendingCount > 0 && (!hasTimeout || waited < locateTimeout); {
		select {
		case result := <-results:
			if result.err == nil {
				return result.site, nil
			}
			failures = append(failures, result.err)
			pendingCount--
		case <-ticker.C:
			waited += extentclient.SuspicionTick
		}
	}
	return 0, failures
}
