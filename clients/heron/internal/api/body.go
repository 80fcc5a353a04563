package api

import (
	"bytes"
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
)

const (
	mediaJSON = "application/json"
	mediaSSZ  = "application/octet-stream"
	// maxBodyBudgetBytes bounds the bodies of all requests in progress.
	maxBodyBudgetBytes = 8 * maxBodyBytes
)

// byteBudget counts body bytes as they arrive, so that a client that announces a large body and
// sends nothing takes none of it.
type byteBudget struct{ usedBytes atomic.Int64 }

func newByteBudget() *byteBudget { return new(byteBudget) }

func (b *byteBudget) getUsage() bounded.Usage {
	return bounded.Usage{Name: "request_bodies", Bytes: int(b.usedBytes.Load()), LimitBytes: maxBodyBudgetBytes}
}

type budgetedReader struct {
	io.Reader
	budget    *byteBudget
	readBytes int64
}

func (r *budgetedReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.readBytes += int64(count)
	// A small request always passes, so that large ones cannot lock it out.
	if r.budget.usedBytes.Add(int64(count)) > maxBodyBudgetBytes && r.readBytes > 64<<10 {
		return count, newError("rate_limited", "the request bodies in progress exceed %d bytes", maxBodyBudgetBytes)
	}
	return count, err
}

// withBody calls use with the media type, one of allowedTypes, and the body (API-LIMIT-1).
func (s *Server) withBody(r *request, allowedTypes []string, use func(mediaType string, body []byte) error) error {
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	if !slices.Contains(allowedTypes, mediaType) {
		return newError("unsupported_media_type", "Content-Type=%.80q, expected %s", r.Header.Get("Content-Type"), strings.Join(allowedTypes, " or "))
	}
	tooLargeErr := newError("batch_too_large", "the body exceeds %d bytes", maxBodyBytes)
	if r.ContentLength > maxBodyBytes {
		return tooLargeErr
	}
	reader := &budgetedReader{Reader: http.MaxBytesReader(r.writer, r.Body, maxBodyBytes), budget: s.bodies}
	defer func() { s.bodies.usedBytes.Add(-reader.readBytes) }()
	body := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), 64<<10)+bytes.MinRead))
	_, err := body.ReadFrom(reader)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return tooLargeErr
	} else if err != nil && getErrorStatus(err) == http.StatusInternalServerError {
		return newError("malformed_request", "read the body: %v", err)
	} else if err != nil {
		return err
	}
	return use(mediaType, body.Bytes())
}

// acceptsSSZ reports whether an Accept header allows application/octet-stream.
func acceptsSSZ(header string) bool {
	for item := range strings.SplitSeq(header, ",") {
		mediaType, parameters, _ := mime.ParseMediaType(item)
		quality, err := strconv.ParseFloat(parameters["q"], 64)
		if slices.Contains([]string{mediaSSZ, "application/*", "*/*"}, mediaType) && (err != nil || quality > 0) {
			return true
		}
	}
	return header == ""
}

func requireSSZ(handle handler) handler {
	return func(r *request) error {
		if header := strings.Join(r.Header.Values("Accept"), ","); !acceptsSSZ(header) {
			return newError("not_acceptable", "Accept=%.80q, expected %s", header, mediaSSZ)
		}
		return handle(r)
	}
}

func (r *request) setSSZHeaders(isFinalized bool) {
	r.writer.Header().Set("Content-Type", mediaSSZ)
	r.writer.Header().Set("Puddlewick-Finalized", strconv.FormatBool(isFinalized))
}

func (r *request) writeSSZ(encoding []byte, isFinalized bool) error {
	r.setSSZHeaders(isFinalized)
	r.writeBody(http.StatusOK, mediaSSZ, encoding)
	return nil
}
