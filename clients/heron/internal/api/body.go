package api

import (
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
)

const (
	mediaJSON = "application/json"
	mediaSSZ  = "application/octet-stream"
)

// readCharged returns a body of at most maxBytes, or more than maxBytes of a longer one. The buffer
// grows as bytes arrive, and its capacity stays charged until the caller releases it.
func (b *byteBudget) readCharged(reader io.Reader, maxBytes int) (body []byte, err error) {
	for err == nil && len(body) <= maxBytes {
		if len(body) == cap(body) {
			capacity, limitBytes := min(max(smallBodyBytes/16, 4*cap(body)), maxBytes+1), largeBodyBudgetBytes
			if capacity <= smallBodyBytes {
				limitBytes = maxBodyBudgetBytes
			}
			if !b.reserveBytes(capacity-cap(body), limitBytes) {
				return body, newError(rule.CodeRateLimited, "the request bodies in progress exceed %d bytes", limitBytes)
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		var count int
		count, err = reader.Read(body[len(body):cap(body)])
		body = body[:len(body)+count]
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return body, newError(rule.CodeMalformedRequest, "read the body: %v", err)
	}
	return body, nil
}

// readBody is byteBudget.read, with a short timeout if the sender has many uploads in progress.
func (s *Server) readBody(r *request, maxBytes int) ([]byte, error) {
	uploadCount, limit := r.getCounts().uploads.Add(1), int64(s.connections.limit/slowUploadsDivisor)
	defer r.getCounts().uploads.Add(-1)
	if uploadCount <= limit {
		return r.getBodyBudget().readCharged(r.Body, maxBytes)
	}
	controller := http.NewResponseController(r.writer)
	_ = controller.SetReadDeadline(time.Now().Add(hurriedBodyTimeout))
	body, err := r.getBodyBudget().readCharged(r.Body, maxBytes)
	if err != nil {
		return body, newError(rule.CodeRateLimited, "this member or source has %d uploads in progress, and this one took over %s", limit, hurriedBodyTimeout)
	}
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	return body, nil
}

// withBody calls use with the media type, one of allowedTypes, and the body (API-LIMIT-1).
func (s *Server) withBody(r *request, allowedTypes []string, use func(mediaType string, body []byte) error) error {
	mediaType, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type"))
	if !slices.Contains(allowedTypes, mediaType) {
		return newError(rule.CodeUnsupportedMediaType, "Content-Type=%.80q, expected %s", r.Header.Get("Content-Type"), strings.Join(allowedTypes, " or "))
	}
	if r.ContentLength <= maxBodyBytes {
		maxBytes := maxBodyBytes
		if r.ContentLength >= 0 {
			maxBytes = int(r.ContentLength)
		}
		body, err := s.readBody(r, maxBytes)
		defer r.getBodyBudget().releaseBytes(cap(body)) // Holds no reference, so a parsed body can be collected.
		if err != nil {
			return err
		} else if len(body) <= maxBytes {
			return use(mediaType, body)
		}
	}
	// Otherwise net/http delays the response until it has read more of the body.
	r.writer.Header().Set("Connection", "close")
	return newError(rule.CodeBatchTooLarge, "the body exceeds %d bytes", maxBodyBytes)
}

// acceptsSSZ reports whether an Accept header allows application/octet-stream. The most specific range decides.
func acceptsSSZ(header string) bool {
	for _, mediaRange := range []string{mediaSSZ, "application/*", "*/*"} {
		for item := range strings.SplitSeq(header, ",") {
			if mediaType, parameters, _ := mime.ParseMediaType(item); mediaType == mediaRange {
				quality, err := strconv.ParseFloat(parameters["q"], 64)
				return err != nil || quality > 0
			}
		}
	}
	return header == ""
}

func requireSSZ(handle handler) handler {
	return func(r *request) error {
		if header := strings.Join(r.Header.Values("Accept"), ","); !acceptsSSZ(header) {
			return newError(rule.CodeNotAcceptable, "Accept=%.80q, expected %s", header, mediaSSZ)
		}
		return handle(r)
	}
}

func (r *request) setSSZHeaders(isFinalized bool) {
	r.writer.Header().Set("Content-Type", mediaSSZ)
	r.writer.Header().Set("Puddlewick-Finalized", strconv.FormatBool(isFinalized))
}

func (r *request) writeSSZ(encoding []byte, isFinalized bool) error {
	if err := r.reserveResponseBytes(len(encoding)); err != nil {
		return err
	}
	r.setSSZHeaders(isFinalized)
	r.writeBody(http.StatusOK, mediaSSZ, encoding)
	return nil
}
