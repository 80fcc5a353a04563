package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/instant"
	"puddlewick.example/puddlewick/internal/paymentfile"
)

// maxItemBytes holds a message in which JSON escapes every character.
const maxItemBytes = 6*paymentfile.MaxMessageBytes + maxOrderBytes

func newInstantService(options Options) *instant.Service {
	serviceOptions := instant.Options{
		Config: options.Config, Currency: options.Currency, Mapping: options.Mapping, Outbox: options.Outbox, Nodes: options.Nodes,
		Members: options.Members, Policy: options.Policy, Timeout: options.InstantTimeout, Logger: options.Logger,
	}
	if options.Peers != nil {
		serviceOptions.Peers = options.Peers
	}
	return instant.New(serviceOptions)
}

func (g *Gateway) postInstantPayment(writer http.ResponseWriter, request *http.Request) error {
	options := g.parseMessageOptions(newParameters(request))
	return g.serveOutcome(writer, request, "payer", paymentfile.MaxMessageBytes, func(ctx context.Context, body []byte) (instant.Report, error) {
		return g.instant.Pay(ctx, string(body), options)
	})
}

func (g *Gateway) putReturn(writer http.ResponseWriter, request *http.Request) error {
	p := newParameters(request)
	id := instant.ReturnID{OriginalUETR: p.parseUETR(), Sender: p.parseRequiredInteger("sender", math.MaxUint64)}
	number, err := strconv.ParseUint(request.PathValue("number"), 10, 64)
	if err != nil {
		p.recordError(fmt.Errorf("number=%.40q, expected 1 to %d", request.PathValue("number"), instant.MaxReturnNumber))
	}
	if p.err != nil {
		return p.err
	}
	id.Number = number
	return g.serveOutcome(writer, request, "payer", paymentfile.MaxMessageBytes, func(ctx context.Context, body []byte) (instant.Report, error) {
		return g.instant.Return(ctx, id, string(body), g.parseMessageOptions(p))
	})
}

func (g *Gateway) postInstantOutcome(writer http.ResponseWriter, request *http.Request) error {
	return g.serveOutcome(writer, request, "beneficiary", maxItemBytes, func(ctx context.Context, body []byte) (instant.Report, error) {
		item, err := instant.ParseItem(body)
		if err != nil {
			return instant.Report{}, err
		}
		return g.instant.GetOutcome(ctx, item)
	})
}

func (g *Gateway) parseMessageOptions(p *parameters) instant.MessageOptions {
	return instant.MessageOptions{EnvelopeElements: slices.Concat(g.EnvelopeElements, p.query["envelope_element"]), ClearingSystems: p.query["clearing_system"]}
}

// serveOutcome answers with the pacs.002 of getReport. side labels the metric.
func (g *Gateway) serveOutcome(writer http.ResponseWriter, request *http.Request, side string,
	maxBytes int64, getReport func(context.Context, []byte) (instant.Report, error)) error {
	body, err := readBody(writer, request, maxBytes)
	if err := errors.Join(err, g.requireCheckedMember()); err != nil {
		return err
	}
	ctx, cancel := g.monitor.cancelOnOutage(request.Context())
	defer cancel()
	report, err := getReport(ctx, body)
	if err != nil {
		return err
	}
	var document bytes.Buffer
	err = paymentfile.WriteResultsPacs002(&document, g.Currency, paymentfile.NewMessageHeader(),
		report.Original, slices.Values([]paymentfile.Result{report.Result}))
	if err != nil {
		return gatewayapi.NewError(gatewayapi.ErrInternal, "%v", err)
	}
	status, reason := report.Result.GetISOStatus()
	g.metrics.instantOutcomes.WithLabelValues(side, status).Inc()
	writer.Header().Set(gatewayapi.HeaderStatus, status)
	writer.Header().Set(gatewayapi.HeaderIsFinal, strconv.FormatBool(report.Result.Status != paymentfile.StatusPending))
	if reason != "" {
		writer.Header().Set(gatewayapi.HeaderReason, reason)
	}
	if report.Result.Status == paymentfile.StatusSettled {
		writer.Header().Set(gatewayapi.HeaderTransferID, report.Result.TransferID)
	}
	return writeXML(writer, func(output io.Writer) error {
		_, err := document.WriteTo(output)
		return err
	})
}

func (g *Gateway) deletePayment(writer http.ResponseWriter, request *http.Request) error {
	p, receivedAt := newParameters(request), time.Now()
	uetr, sender := p.parseUETR(), p.parseRequiredInteger("sender", math.MaxUint64)
	if err := errors.Join(p.err, g.requireCheckedMember()); err != nil {
		return err
	}
	ctx, cancel := g.monitor.cancelOnOutage(request.Context())
	defer cancel()
	result, err := g.instant.Cancel(ctx, uetr, sender)
	if err != nil {
		return err
	}
	return g.writePayment(writer, result, receivedAt)
}
