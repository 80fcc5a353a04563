package gateway

import (
	"context"
	"errors"
	"net/http"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/instant"
	"puddlewick.example/puddlewick/internal/gateway/peer"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	defaultInboxLimit = 100
	maxInboxLimit     = 1000
)

func (g *Gateway) pollInbox(writer http.ResponseWriter, request *http.Request) error {
	p, members := newParameters(request), g.Members
	limit := p.parseInteger("limit", defaultInboxLimit, 1, maxInboxLimit)
	if p.query.Has("member") {
		members = []uint64{p.parseMember("member", g.Members)}
	}
	if p.err != nil {
		return p.err
	}
	ctx, cancel := context.WithTimeout(request.Context(), pollTimeout)
	defer cancel()
	writeData(writer, g.instant.PollInbox(ctx, members, int(limit)))
	return nil
}

func (g *Gateway) putDecision(writer http.ResponseWriter, request *http.Request) error {
	var id types.Root
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return gatewayapi.NewError(gatewayapi.ErrMalformedRequest, "id=%.80q, expected 0x and 64 hexadecimal digits", request.PathValue("id"))
	}
	body, err := readBody(writer, request, maxOrderBytes)
	if err != nil {
		return err
	}
	decision, err := instant.ParseDecision(body)
	if err == nil {
		err = g.instant.Decide(id, decision)
	}
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (g *Gateway) postMessage(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	from, to := p.parseMember("from_member", g.Members), p.parseRequiredInteger("member", types.MaxMembers-1)
	body, err := readBody(writer, request, paymentfile.MaxMessageBytes)
	if err := errors.Join(p.err, err, g.requireCheckedMember()); err != nil {
		return err
	}
	if err := g.instant.SendMessage(request.Context(), from, to, string(body)); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// servePeers answers other members' gateways until ctx ends.
func (g *Gateway) servePeers(ctx context.Context) error {
	if g.Peers == nil {
		return nil
	}
	return g.Peers.Serve(ctx, http.HandlerFunc(g.servePeerRequest))
}

// servePeerRequest tells another bank only the errors that are meant for it: the others can name this bank's nodes and files.
func (g *Gateway) servePeerRequest(writer http.ResponseWriter, request *http.Request) {
	answer, err := g.answerPeer(writer, request)
	if err == nil {
		writeJSON(writer, http.StatusOK, answer)
		return
	}
	failure, isClassified := errors.AsType[*gatewayapi.Error](err)
	if !isClassified {
		g.errorLogThrottle.Do(func() { g.Logger.Warn("another gateway's request failed", "error", err) })
		failure = gatewayapi.NewError(gatewayapi.ErrUnavailable, "this gateway cannot take requests now; its log has the cause")
	}
	writeJSON(writer, failure.HTTPStatus, failure)
}

func (g *Gateway) answerPeer(writer http.ResponseWriter, request *http.Request) (any, error) {
	if request.Method != http.MethodPost || request.URL.Path != instant.RequestPath {
		return nil, gatewayapi.NewError(gatewayapi.ErrNotFound, "method=%.20q and path=%.100q, expected POST %s",
			request.Method, request.URL.Path, instant.RequestPath)
	}
	if g.CheckMember != nil {
		if err := g.CheckMember(); err != nil {
			return nil, err
		}
	}
	body, err := readBody(writer, request, paymentfile.MaxMessageBytes)
	if err != nil {
		return nil, err
	}
	return g.instant.Receive(request.Context(), peer.GetCaller(request.Context()), request.URL.Query().Get("item"), string(body))
}
